# Queues at full size

## The question for real hosts

On 32 cores, a wave of 200 nodes is limited by CPU time, and ends before any queue for a link forms. Three questions need the whole testbed:

1. Where does the time of the reference wave go, beside the limit of the largest bank's links?
2. With 300 analyses kept in flight, which queue holds the slowest small analyses, the appends and the revocations?
3. Do the changes that follow from the answers hold, against 0.6.0 on the same hosts?

Fewer hosts would show the largest bank's links, but neither the placement over 40 escrows nor the tail at each of them.

## Method

40 virtual hosts of 8 cores, 32 GB and 1 Gbit/s, in 8 sites 30 ms apart, with five nodes each: scale 1, IBAN ids, all 48 analyses, half with literals, and the background load.
A run is a start from the release's own store, then `drive --passes warm_up,wave,sustained --duration-seconds 180`. The tables are the output of `report`.
The hosts share their machines with other guests. Stolen time was 1 to 169% of a host's busy time, and moved between hosts within minutes. Each host had 11 to 20 GB of free disk.

## Before: 0.6.0 (c3416d7)

One run, with 1% faults in both passes.

### The pass `wave`

| Question | Answer |
|---|---|
| Duration | **116.1 s,** or 4.57 times the limit |
| The limit | **25.4 s:** the largest bank released 15.9 GB, over 5000 Mbit/s. All banks released 45 GB |
| The limit by the CPU time of the largest bank's hosts | 51.4 s: 2055 s on 40 cores |
| The limit by the CPU time of all hosts | 34.7 s: 11113 s on 320 cores |
| Small analyses: p50; p99 | 11.6; 38.8 s. 0 of 210 undelivered. 1272 MB from the largest bank |
| Medium analyses: p50; p99 | 33.7; 90.6 s. 0 of 75 undelivered. 4844 MB from the largest bank |
| Large analyses: p50; p99 | 75.4; 116.1 s. 0 of 15 undelivered. 9762 MB from the largest bank |
| Hosts done with 95% of their planning: half; 90%; last | 32.9; 35.5; 36.1 s |
| Hosts done with 95% of their scanning: half; 90%; last | 37.6; 90.1; 92.6 s |
| Hosts done with 95% of their sending: half; 90%; last | 68.6; 88.8; 112.1 s |
| Hosts done with 95% of their computing: half; 90%; last | 73.1; 86.8; 112.8 s |
| Analyses executing: half; 90%; all | 3.78; 25.7; 39.5 s |
| Analyses delivered: half; 90%; all | 16.1; 44.8; 116.1 s |
| Revocations: p50; p99; slowest | 0.28; 0.78; 0.78 s, of 22 |
| Nodes whose tasks were moved | 5 |
| Runs whose rows left twice | 28 |

|  | Largest bank, to 45 s | Largest bank, in the tail | Others, to 45 s | Others, in the tail |
|---|---|---|---|---|
| Hosts | 5 | 5 | 35 | 35 |
| Computing | 84% | 19% | 49% | 14% |
| Stolen | 6% | 4% | 10% | 5% |
| Waiting for disk | 0% | 0% | 0% | 0% |
| Idle | 10% | 77% | 41% | 81% |
| Links, sending | 41% | 18% | 15% | 4% |
| Links, receiving | 10% | 6% | 19% | 6% |
| TCP retransmissions | 11021 (0.11%) | 15523 (0.23%) | 22236 (0.07%) | 29886 (0.22%) |
| Links, by released bytes | 38% | 12% |  |  |
| Queue waits that ended, in s | `bulk_scans` 11944.2, `link` 259.8, `scanners` 219.7, `planners` 115.0 | `bulk_scans` 1267.9, `link` 19.3 | `bulk_scans` 2597.8, `memory` 597.1, `link` 177.1, `planners` 86.5 | `memory` 2824.9, `bulk_scans` 282.1, `link` 0.4 |

The last analyses to finish. Times are seconds from the start of the pass:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| large_held_out (90) | bank_37 | bank_13 | Yes | 0.0 | 3.8 | 6.5 to 97.1 | 97.3 | 116.1 | 778; 2748 | `transfer` 93.5, `compute` 18.5, `permits` 2.2, `planning` 0.6 |
| distinct_payers (281) | bank_05 | bank_11 | Yes | 0.0 | 8.4 | 11.9 to 35.5 | 54.3 | 90.6 | 131; 399 | `transfer` 46.0, `compute` 35.5, `admission_queue` 4.6, `permits` 1.9 |
| distinct_payers (7) | bank_01 | bank_29 | Yes | 0.0 | 22.2 | 24.8 to 39.0 | 73.2 | 89.0 | 119; 357 | `transfer` 51.0, `admission_queue` 16.5, `compute` 15.5, `planning` 2.4 |
| large_held_out (259) | bank_01 | bank_21 | Yes | 0.0 | 31.0 | 32.3 to 66.6 | 66.6 | 87.9 | 676; 1433 | `transfer` 35.5, `admission_queue` 23.8, `compute` 21.0, `planning` 4.1 |
| distinct_payers (57) | bank_02 | bank_27 | Yes | 0.0 | 32.8 | 5.7 to 33.6 | 45.6 | 86.5 | 120; 289 | `transfer` 42.8, `compute` 40.7, `permits` 1.2, `approval` 0.4 |
| active_payers (299) | bank_01 | bank_38 | Yes | 0.0 | 38.7 | 41.2 to 81.8 | 81.8 | 83.4 | 135; 199 | `transfer` 43.1, `admission_queue` 29.3, `planning` 6.8, `compute` 1.3 |
| large_held_out (138) | bank_03 | bank_19 | Yes | 0.0 | 1.7 | 2.6 to 72.0 | 72.0 | 82.8 | 398; 915 | `transfer` 70.3, `compute` 10.4, `permits` 0.4, `approval` 0.2 |
| forwarded_payments (171) | bank_34 | bank_13 | Yes | 0.0 | 3.6 | 9.7 to 58.4 | 58.4 | 82.6 | 1159; 3780 | `transfer` 54.9, `compute` 23.7, `permits` 2.1, `planning` 0.4 |

The slowest small analyses:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| payment_by_reference (282) | bank_01 | bank_06 | No | 0.0 | 39.5 | 40.0 to 40.9 | 40.9 | 41.5 | 0; 0 | `admission_queue` 28.8, `planning` 6.8, `dispatch` 1.5, `transfer` 1.2 |
| name_screening (274) | bank_01 | bank_38 | No | 0.0 | 36.8 | 37.3 to 38.7 | 38.7 | 39.5 | 6; 23 | `admission_queue` 27.5, `planning` 6.4, `transfer` 2.0, `approval` 0.5 |
| account_counterparties (137) | bank_12 | bank_32 | Yes | 0.0 | 1.9 | 2.3 to 6.6 | 38.1 | 38.8 | 31; 111 | `transfer` 36.2, `permits` 0.6, `compute` 0.5, `dispatch` 0.1 |
| device_accounts (263) | bank_01 | bank_38 | No | 0.0 | 36.8 | 36.9 to 37.5 | 37.5 | 38.1 | 0; 0 | `admission_queue` 27.8, `planning` 6.4, `transfer` 0.8, `permits` 0.4 |
| mule_fan_in (294) | bank_01 | bank_25 | No | 0.0 | 35.3 | 35.9 to 36.6 | 36.6 | 38.0 | 3; 7 | `admission_queue` 26.6, `planning` 5.4, `transfer` 1.3, `compute` 1.0 |

### The pass `sustained`

| Question | Answer |
|---|---|
| Duration | **481.1 s,** or 3.42 times the limit |
| The limit | **140.7 s:** the largest bank released 88 GB, over 5000 Mbit/s. All banks released 279 GB |
| The limit by the CPU time of the largest bank's hosts | 344.6 s: 13785 s on 40 cores |
| The limit by the CPU time of all hosts | 177.4 s: 56753 s on 320 cores |
| In the first 180 s | **6.0 analyses a second,** and 187.2 MB a second from the largest bank. The rest ended after 301 s more |
| Small analyses: p50; p99 | 16.0; 80.5 s. 0 of 972 undelivered. 6571 MB from the largest bank |
| Medium analyses: p50; p99 | 97.0; 348.8 s. 0 of 346 undelivered. 30974 MB from the largest bank |
| Large analyses: p50; p99 | 324.2; inf s. 14 of 69 undelivered. 50412 MB from the largest bank |
| Hosts done with 95% of their planning: half; 90%; last | 171.0; 190.0; 216.7 s |
| Hosts done with 95% of their scanning: half; 90%; last | 366.5; 432.2; 455.0 s |
| Hosts done with 95% of their sending: half; 90%; last | 446.5; 470.1; 476.2 s |
| Hosts done with 95% of their computing: half; 90%; last | 449.0; 470.3; 475.9 s |
| Analyses executing: half; 90%; all | 57.4; 149.8; 476.7 s |
| Analyses delivered: half; 90%; all | 90.3; 270.4; inf s |
| One-row appends at the largest bank: p50; p99; slowest | 28.5; 45.9; 45.9 s, of 6 |
| Revocations: p50; p99; slowest | 1.54; 45.8; 59.0 s, of 270 |
| Nodes whose tasks were moved | 410 |
| Runs whose rows left twice | 376 |

|  | Largest bank, to 180 s | Largest bank, in the tail | Others, to 180 s | Others, in the tail |
|---|---|---|---|---|
| Hosts | 5 | 5 | 35 | 35 |
| Computing | 91% | 60% | 43% | 25% |
| Stolen | 6% | 12% | 13% | 7% |
| Waiting for disk | 0% | 0% | 0% | 0% |
| Idle | 2% | 28% | 43% | 68% |
| Links, sending | 34% | 31% | 17% | 8% |
| Links, receiving | 22% | 10% | 18% | 10% |
| TCP retransmissions | 49091 (0.13%) | 117489 (0.23%) | 201558 (0.14%) | 182440 (0.17%) |
| Links, by released bytes | 30% | 29% |  |  |
| Queue waits that ended, in s | `link` 43644.1, `bulk_scans` 36589.3, `scanners` 15294.5, `planners` 74.4 | `link` 158413.8, `scanners` 79592.0, `bulk_scans` 40708.3 | `bulk_scans` 5471.2, `memory` 2496.5, `link` 2217.1, `scanners` 123.0 | `memory` 9904.8, `disk` 802.4, `link` 18.6 |

The last analyses to finish. Times are seconds from the start of the pass:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| payee_risk (11) | bank_15 | bank_34 | Yes | 0.0 | 476.7 | 8.7 to 478.9 | 478.9 | inf | 468; 2126 | `transfer` 475.6, `permits` 2.6, `compute` 1.8, `approval` 0.5 |
| large_held_out (34) | bank_03 |  | Yes | 0.0 | 1.4 | 4.1 to 495.3 | 495.3 | inf | 1123; 4728 | `planning` 0.3 |
| forwarded_payments (127) | bank_01 |  | Yes | 0.5 | 13.6 | 30.8 to 488.1 | 488.1 | inf | 1232; 4591 | `planning` 1.9 |
| forwarded_payments (298) | bank_01 |  | Yes | 1.9 | 15.2 | 18.9 to 502.4 | 502.4 | inf | 1143; 3840 | `planning` 1.7 |
| forwarded_payments (336) | bank_01 | bank_02 | Yes | 7.4 | 20.6 | 27.7 to 470.5 | 470.5 | inf | 1258; 2132 | `transfer` 448.1, `compute` 13.2, `approval` 4.0, `placement` 1.9 |
| large_held_out (408) | bank_01 |  | Yes | 14.7 | 26.1 | 30.2 to 502.0 | 502.0 | inf | 454; 3612 | `planning` 2.1 |
| forwarded_payments (510) | bank_05 |  | Yes | 24.9 | 29.5 | 39.8 to 502.4 | 502.4 | inf | 2542; 6665 |  |
| large_held_out (593) | bank_01 |  | Yes | 38.8 | 46.0 | 48.1 to 502.1 | 502.1 | inf | 677; 1343 | `planning` 1.1 |

The slowest small analyses:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| watchlist_payments (778) | bank_01 | bank_23 | Yes | 61.9 | 70.4 | 75.3 to 227.2 | 227.2 | 228.7 | 43; 125 | `transfer` 156.6, `permits` 4.2, `approval` 2.0, `compute` 1.0 |
| watchlist_payments (701) | bank_20 | bank_13 | Yes | 50.4 | 53.4 | 67.6 to 208.6 | 208.6 | 212.0 | 37; 108 | `transfer` 155.2, `permits` 2.3, `compute` 2.1, `planning` 0.4 |
| watchlist_payments (905) | bank_01 | bank_10 | Yes | 76.8 | 86.9 | 95.6 to 218.7 | 218.7 | 221.5 | 44; 174 | `transfer` 131.2, `approval` 3.8, `placement` 2.5, `permits` 1.0 |
| watchlist_payments (1076) | bank_01 | bank_13 | Yes | 101.9 | 221.6 | 115.6 to 225.0 | 225.0 | 230.6 | 41; 141 | `transfer` 113.0, `admission_queue` 17.9, `approval` 3.0, `permits` 1.4 |
| watchlist_payments (105) | bank_06 | bank_31 | Yes | 0.4 | 3.0 | 8.7 to 114.7 | 114.7 | 115.7 | 43; 118 | `transfer` 111.2, `permits` 1.7, `planning` 0.6, `compute` 0.3 |

### Why the last were last

| Cause | Evidence |
|---|---|
| More work at one place | The largest bank's hosts had no idle time for the first 45 s, while its links were 41% busy. Scanners took 1,170 of their 2,270 CPU-seconds in a wave of 59097d83. So on this workload the cores are the first limit, not the links |
| A slower machine | One node of the third-largest bank held the longest stream of 30 of the 75 runs that had a stream over 8 s. Part ranges are equal, and those of a run in stages never moved |
| Waiting for others | An escrow's node asked a source for more buckets only when one bucket was complete from all sources. In one run, the largest bank's rows were ready at 45 s, and 60% of them were requested at 77 s |
| A queue that ignores size | The slowest small analyses waited 22 s on average in the run queue of the largest bank's one busy node |
| Repeated work, in the sustained pass | 158 moves for a full disk, and 199 starved workers replaced as hung. A slow revocation was repeated at all five nodes |

## The question for the second cluster

Which queue still holds the largest bank's streams after the first changes, and do the final ones hold against 0.6.0, alternated? One machine has neither the unequal hosts nor the links.

## Step by step

Waves without faults, one run each. The hosts differ between the clusters, so compare only within one. Most single changes were measured only on one machine, in their own entries: no ablation ran on real hosts.

| Cluster | Commit | What it added | Wave | Small p99 | Also |
|---|---|---|--:|--:|---|
| First | 59097d83 | The consent and table fixes | 118 s | | |
| First | 1f296024 | The first changes to order, stages and pacing | 115 s | 75 s | Worse. In the sustained pass a revocation took up to 62 s: 70 revocations ran 616 times |
| Second | dbcc6d49 | The fixes for what that run showed | 82.5 s | 36.7 s | No run's rows left twice |
| Second | aa8aba16 | Clients spread submissions, planners take batches, and the busy meter | 75.4 s | 31.3 s | 90% were executing after 5.5 s instead of 15.8 s |
| Second | aa8aba16, patched | Bulk scanners at niceness +12, and more free disk | 66.7 s | 33.4 s | Not adopted: the two changes are confounded, and the small p99 did not improve |

## After, alternated with 0.6.0

[Performance](../docs/performance.md#since-060) has the six runs. The three new runs are of three commits, since fixes continued between them: 8fa14557, 14972b72 and 02aeb3a8.
The new release kept its parts on a loop-mounted disk with about 15 GB free. In the third pair, 20 to 30% of one of the largest bank's hosts was stolen.
These tables are of 02aeb3a8, with 1% faults in the wave and none in the sustained pass.

### The pass `wave`

| Question | Answer |
|---|---|
| Duration | **81.0 s,** or 3.29 times the limit |
| The limit | **24.6 s:** the largest bank released 15.4 GB, over 5000 Mbit/s. All banks released 43.9 GB |
| The limit by the CPU time of the largest bank's hosts | 51.3 s: 2052 s on 40 cores |
| The limit by the CPU time of all hosts | 30.7 s: 9811 s on 320 cores |
| Small analyses: p50; p99 | 14.0; 30.2 s. 0 of 210 undelivered. 1251 MB from the largest bank |
| Medium analyses: p50; p99 | 31.0; 52.3 s. 0 of 75 undelivered. 4850 MB from the largest bank |
| Large analyses: p50; p99 | 57.6; 81.0 s. 0 of 15 undelivered. 9305 MB from the largest bank |
| Hosts done with 95% of their planning: half; 90%; last | 13.5; 15.6; 19.6 s |
| Hosts done with 95% of their scanning: half; 90%; last | 18.0; 42.6; 46.6 s |
| Hosts done with 95% of their sending: half; 90%; last | 55.7; 75.5; 78.8 s |
| Hosts done with 95% of their computing: half; 90%; last | 56.6; 73.7; 75.9 s |
| Analyses executing: half; 90%; all | 3.16; 6.77; 42.6 s |
| Analyses delivered: half; 90%; all | 17.3; 36.7; 81.0 s |
| Revocations: p50; p99; slowest | 0.26; 0.44; 0.44 s, of 18 |
| Nodes whose tasks were moved | 2 |
| Runs whose rows left twice | 12 |

|  | Largest bank, to 37 s | Largest bank, in the tail | Others, to 37 s | Others, in the tail |
|---|---|---|---|---|
| Hosts | 5 | 5 | 35 | 35 |
| Computing | 90% | 41% | 49% | 22% |
| Stolen | 7% | 3% | 9% | 4% |
| Waiting for disk | 0% | 0% | 0% | 0% |
| Idle | 3% | 56% | 41% | 74% |
| Links, sending | 48% | 37% | 22% | 7% |
| Links, receiving | 20% | 10% | 25% | 11% |
| TCP retransmissions | 4510 (0.05%) | 9775 (0.12%) | 19161 (0.06%) | 8934 (0.07%) |
| Links, by released bytes | 41% | 22% |  |  |
| Queue waits that ended, in s | `bulk_scans` 7399.3, `scanners` 3349.8, `link` 150.8, `planners` 5.9 | `link` 1590.6, `bulk_scans` 1156.5 | `link` 1670.2, `bulk_scans` 757.4, `streams` 658.0, `memory` 135.6 | `memory` 853.6, `link` 11.5 |

The last analyses to finish. Times are seconds from the start of the pass:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| large_held_out (90) | bank_37 | bank_13 | Yes | 0.0 | 4.3 | 7.0 to 57.2 | 57.2 | 81.0 | 669; 2255 | `transfer` 52.8, `compute` 23.5, `permits` 1.4, `planning` 0.8 |
| large_held_out (259) | bank_01 | bank_21 | Yes | 0.0 | 10.7 | 14.5 to 57.8 | 57.8 | 77.1 | 669; 1627 | `transfer` 47.3, `compute` 18.9, `approval` 2.7, `planning` 1.7 |
| forwarded_payments (171) | bank_34 | bank_13 | Yes | 0.0 | 3.2 | 7.9 to 48.2 | 48.2 | 71.0 | 1154; 4236 | `transfer` 45.0, `compute` 22.5, `permits` 2.1, `planning` 0.1 |
| risk_corridors (36) | bank_21 | bank_30 | Yes | 0.0 | 6.0 | 12.5 to 56.4 | 56.4 | 63.4 | 711; 2275 | `transfer` 50.3, `compute` 6.5, `permits` 4.5, `planning` 0.5 |
| risk_corridors (273) | bank_05 | bank_35 | Yes | 0.0 | 3.5 | 7.2 to 55.0 | 55.0 | 60.2 | 711; 2099 | `transfer` 51.4, `compute` 4.8, `permits` 1.7, `planning` 0.3 |
| forwarded_payments (145) | bank_01 | bank_32 | Yes | 0.0 | 3.3 | 6.3 to 51.3 | 51.3 | 58.5 | 1154; 3624 | `transfer` 48.0, `compute` 6.8, `permits` 1.3, `planning` 0.6 |
| amount_profile (114) | bank_03 | bank_38 | Yes | 0.0 | 3.3 | 7.1 to 55.0 | 55.0 | 57.8 | 427; 1474 | `transfer` 51.8, `compute` 2.2, `permits` 1.7, `planning` 0.4 |
| unseen_devices (235) | bank_05 | bank_31 | Yes | 0.0 | 2.9 | 8.4 to 56.7 | 56.7 | 57.6 | 715; 2071 | `transfer` 53.8, `permits` 0.8, `compute` 0.7, `planning` 0.6 |

The slowest small analyses:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| listed_accounts_active (31) | bank_19 | bank_29 | Yes | 0.0 | 4.9 | 11.4 to 34.9 | 34.9 | 36.1 | 16; 53 | `transfer` 30.0, `permits` 3.3, `compute` 0.7, `planning` 0.5 |
| watchlist_payments (51) | bank_14 | bank_24 | Yes | 0.0 | 3.2 | 8.8 to 29.6 | 29.6 | 30.5 | 24; 87 | `transfer` 26.2, `permits` 1.6, `compute` 0.6, `planning` 0.5 |
| listed_accounts_active (72) | bank_01 | bank_20 | Yes | 0.0 | 3.8 | 9.1 to 29.4 | 29.4 | 30.2 | 16; 40 | `transfer` 25.5, `permits` 1.7, `compute` 0.6, `planning` 0.5 |
| shared_devices (27) | bank_12 | bank_33 | Yes | 0.0 | 5.4 | 11.2 to 20.7 | 20.7 | 29.3 | 25; 79 | `transfer` 15.2, `compute` 8.3, `permits` 2.5, `approval` 1.0 |
| shared_devices (192) | bank_13 | bank_37 | Yes | 0.0 | 2.0 | 6.3 to 23.4 | 23.4 | 29.1 | 24; 69 | `transfer` 21.1, `compute` 5.6, `permits` 0.7, `planning` 0.4 |

### The pass `sustained`

| Question | Answer |
|---|---|
| Duration | **317.9 s,** or 2.17 times the limit |
| The limit | **146.5 s:** the largest bank released 91.5 GB, over 5000 Mbit/s. All banks released 251 GB |
| The limit by the CPU time of the largest bank's hosts | 228.9 s: 9157 s on 40 cores |
| The limit by the CPU time of all hosts | 162.5 s: 51992 s on 320 cores |
| In the first 180 s | **8.3 analyses a second,** and 334.7 MB a second from the largest bank. The rest ended after 138 s more |
| Small analyses: p50; p99 | 14.7; 54.9 s. 0 of 1254 undelivered. 7945 MB from the largest bank |
| Medium analyses: p50; p99 | 47.7; 202.3 s. 0 of 448 undelivered. 30247 MB from the largest bank |
| Large analyses: p50; p99 | 175.8; 279.0 s. 0 of 90 undelivered. 53345 MB from the largest bank |
| Hosts done with 95% of their planning: half; 90%; last | 175.9; 179.0; 179.7 s |
| Hosts done with 95% of their scanning: half; 90%; last | 180.2; 186.5; 285.6 s |
| Hosts done with 95% of their sending: half; 90%; last | 284.3; 297.4; 304.2 s |
| Hosts done with 95% of their computing: half; 90%; last | 291.2; 309.1; 310.0 s |
| Analyses executing: half; 90%; all | 77.3; 165.1; 254.1 s |
| Analyses delivered: half; 90%; all | 105.7; 194.7; 317.9 s |
| One-row appends at the largest bank: p50; p99; slowest | 15.0; 38.3; 38.3 s, of 11 |
| Revocations: p50; p99; slowest | 5.25; 14.5; 15.2 s, of 270 |
| Nodes whose tasks were moved | 8 |
| Runs whose rows left twice | 48 |

|  | Largest bank, to 180 s | Largest bank, in the tail | Others, to 180 s | Others, in the tail |
|---|---|---|---|---|
| Hosts | 5 | 5 | 35 | 35 |
| Computing | 90% | 50% | 53% | 41% |
| Stolen | 7% | 8% | 12% | 7% |
| Waiting for disk | 0% | 0% | 1% | 0% |
| Idle | 3% | 41% | 34% | 52% |
| Links, sending | 68% | 65% | 24% | 15% |
| Links, receiving | 33% | 19% | 28% | 20% |
| TCP retransmissions | 74418 (0.11%) | 115171 (0.27%) | 222993 (0.12%) | 85122 (0.10%) |
| Links, by released bytes | 54% | 36% |  |  |
| Queue waits that ended, in s | `link` 90192.5, `bulk_scans` 11147.5, `scanners` 446.0, `planners` 23.3 | `link` 62987.6, `bulk_scans` 3.7, `scanners` 3.1 | `link` 4634.7, `memory` 2103.9, `streams` 501.1, `bulk_scans` 89.5 | `memory` 3540.3, `link` 109.2 |

The last analyses to finish. Times are seconds from the start of the pass:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| large_held_out (1785) | bank_02 | bank_35 | Yes | 179.0 | 182.7 | 184.1 to 305.3 | 305.3 | 317.9 | 670; 2551 | `transfer` 122.6, `compute` 12.5, `planning` 1.3, `permits` 1.1 |
| large_held_out (1499) | bank_09 | bank_36 | Yes | 143.3 | 149.2 | 151.4 to 296.4 | 296.4 | 311.0 | 670; 2427 | `transfer` 147.3, `compute` 14.4, `permits` 2.5, `planning` 2.3 |
| forwarded_payments (1301) | bank_06 | bank_25 | Yes | 119.1 | 124.0 | 130.2 to 271.2 | 271.2 | 304.8 | 1802; 4267 | `transfer` 147.2, `compute` 33.3, `permits` 4.4, `dispatch` 0.2 |
| unseen_devices (1761) | bank_22 | bank_12 | Yes | 177.5 | 179.3 | 183.5 to 301.8 | 301.8 | 304.5 | 715; 1821 | `transfer` 122.5, `compute` 2.4, `permits` 0.7, `dispatch` 0.4 |
| forwarded_payments (510) | bank_05 | bank_25 | Yes | 24.0 | 27.7 | 31.3 to 300.9 | 300.9 | 303.1 | 3036; 5793 | `transfer` 265.4, `compute` 9.5, `permits` 3.2, `dispatch` 0.1 |
| large_held_out (1502) | bank_40 | bank_28 | Yes | 143.4 | 149.1 | 151.7 to 292.7 | 292.7 | 302.4 | 670; 977 | `transfer` 143.5, `compute` 9.4, `permits` 3.1, `planning` 2.1 |
| large_held_out (1727) | bank_05 | bank_03 | Yes | 173.9 | 178.4 | 189.3 to 299.3 | 299.3 | 301.6 | 400; 1010 | `transfer` 120.9, `permits` 3.4, `compute` 2.0, `approval` 0.2 |
| amount_profile (1704) | bank_02 | bank_04 | Yes | 171.8 | 176.0 | 179.7 to 297.6 | 297.6 | 301.4 | 427; 1437 | `transfer` 121.8, `compute` 3.5, `permits` 1.3, `planning` 1.1 |

The slowest small analyses:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| shared_devices (583) | bank_05 | bank_21 | Yes | 32.3 | 36.0 | 42.9 to 101.4 | 101.4 | 105.8 | 27; 90 | `transfer` 63.4, `compute` 4.0, `approval` 2.3, `permits` 1.6 |
| shared_devices (546) | bank_04 | bank_17 | Yes | 28.8 | 31.6 | 37.5 to 88.7 | 88.7 | 100.4 | 28; 96 | `transfer` 57.0, `compute` 10.4, `permits` 2.0, `approval` 0.2 |
| shared_devices (402) | bank_01 | bank_20 | Yes | 15.6 | 21.7 | 25.0 to 76.0 | 76.0 | 84.9 | 28; 93 | `transfer` 54.0, `compute` 4.7, `permits` 2.3, `approval` 1.1 |
| shared_devices (775) | bank_01 | bank_20 | Yes | 57.0 | 74.4 | 78.7 to 116.1 | 116.1 | 125.9 | 28; 72 | `transfer` 39.9, `approval` 6.1, `compute` 3.1, `placement` 1.6 |
| watchlist_payments (650) | bank_04 | bank_15 | Yes | 40.0 | 46.6 | 53.1 to 103.8 | 103.8 | 106.1 | 39; 122 | `transfer` 56.3, `permits` 4.3, `compute` 1.9, `planning` 1.0 |

## Wrong guesses

- **"The hosts mostly wait."** That holds for the other banks. With IBAN ids and all 48 analyses, the largest bank's hosts have no idle time for the first 45 s, so no order of service can fill their links.
- **"Small streams wait behind large ones in the `link` queue."** Some did. Others waited up to 40 s in a queue that no metric showed: the stream router started two requests per loop iteration,
  in arrival order, and thousands of bucket requests stood before them. 02aeb3a8 paces each type of request by itself.
- **"That wait is unread data in the channel."** 14972b72 removed such a backlog, but the wait remained.
- **"A lower priority for bulk scanners helps small analyses."** See the last row above.

## What stands in the way

| Obstacle | Measurement | What was considered |
|---|---|---|
| The largest bank's cores | Its hosts use 1,900 to 2,060 CPU-seconds in a wave, about 1,000 of them in scanners. That is 47 to 51 s on 40 cores, twice the links' limit of 25 s | The scanners' profile is flat: no single step would close the gap |
| The tail at the escrows | The last large runs compute for 10 to 24 s after their last release | Placing runs by their size was rejected: it would disclose estimates |
| The largest bank's five event loops | In the sustained pass an iteration takes 30 to 160 ms, at 0.45 to 0.6 cores per loop. An append needs about 100 iterations, and a revocation about 50 | A loop with priorities was tried as a patch only. Moving the senders to another process was not tried |
| Stolen time resembles a fault | The remaining moves are for stalled, silent or impaired nodes, while other guests took their cores | Longer timeouts would weaken fault detection |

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

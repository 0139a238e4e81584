# Release checks of 0.7.0

Fixes continued while the long checks ran, so each names its commit. After 8a9da18c, the source changed only in SQLAlchemy's `ANY` beside a UUID.

| Check | Commit | Result |
|---|---|---|
| The 20-minute fault run, with a new seed, on 20 cores | f8004e56 | Passed: 9,429 analyses, and 3,869 of 3,869 in time. [It fails on ten cores](long-fault-runs.md), and seed 6041 was not repeated on 20 |
| The rolling upgrade from 0.6.0, with a rollback | 8a9da18c | Passed: 952 of 952 in time |
| 20,000 alliance schedules and 5,000 ledger schedules, from seed 700,000 | f8004e56 | No failure in 328 million steps, 55,281 deliveries and 11,216 revocations |
| 196 alliance and 45 ledger mutations | f8004e56 | All detected |
| 1,000 nodes on 12 shared cores: 200 banks, of which 40 have tables | 46ae643a | Serving after 84 s, with 30 GB. 28 analyses of up to 25 owners equal pooled DuckDB, and so do 28 more after 400 nodes were killed; 36 have rows. Two revocations were acknowledged within 0.7 s. No error was logged |
| `make test-memory`, on 40 banks | 46ae643a | Passed: 22 TPC-H queries, 48 analyses and 6 joins |
| The 111 scripts that reproduce the bugs of 0.6.0 | c7575e7b to 8a9da18c | All hold, with and without their triggers |
| The 249 scripts for the bugs of 0.4.0 | ff5f929a | 245 hold; the others are below |

| Script | Verdict |
|---|---|
| `end_recovery_impossible_after_replacing_majority` | A real regression. [Its cause was undone](bugs/end_recovery_discards_stopped_nodes.md), and the script holds |
| `precondition_run_never_ends` | It expects a purge to refuse a run that has released nothing, which [now continues](bugs/purge_refuses_pinned_run.md). A second reader's copy, which requires exactly the rows after the purge and no earlier release, holds |
| `other_owners_limit_disables_group_size` | Its setup fails, since an officer's size is now refused for a contract that was planned without one |
| `dropped_data_port_stalls_staged_runs` | Its setup fails, since its table is now stored in too few bytes. A copy with more rows held on an earlier commit |

## The independent check

A model-run tester who wrote none of the code recorded seven loads on one machine: four on f8004e56, two on 6f8155c6, and one on 8a9da18c. They had 8,214 analyses,
552 revocations of all seven scopes, and 409 kills, pauses, partitions, and old or empty disks. No data was lost, no result was wrong, and nothing moved without a permit or after an acknowledgment.
Its two checkers detected all 40 planted errors. It found [one false audit record](bugs/approval_is_logged_after_revocation.md). The loads had no hold, archive, upgrade or roster removal, which the fault runs cover.

## Fixes that were undone

Each fix went to a new tester. Four caused a worse bug than they removed, or broke a promise:

| Fix | What it broke |
|---|---|
| [Holding an attached run's permits for a whole draft](limits/attached-column-names.md) | One dead gateway blocked a revocation's acknowledgment |
| [Letting a download wait while others receive bytes](load-sites.md) | Failover behind a load balancer |
| [Sending UUIDs with hyphens](bugs/sqlalchemy_uuid_misses_text.md) | Comparisons with text that has none |
| [Refusing `end-recovery` on replacements](bugs/end_recovery_discards_stopped_nodes.md) | The recovery of a running majority |

The last tester still found a regression, and its fix has had no tester.

## The question for real hosts

Does the full-size alliance stay correct, and recover by itself, if hosts lose power and a site is cut off while 300 analyses are in flight?
One machine cannot drop unsynced writes, and never builds the queues of the largest bank's links, behind which a failed node's work must move.
Fewer hosts would not have the five banks that share each site, and so fail together.

## Power loss and a cut-off site, at full size

Commit 02f21180 ran once on the hosts and workload of [the earlier measurements](full-size-queues.md#method): a warm-up, a wave without faults, and 300 analyses in flight for 180 s.
Ledgers, results and appended parts were on a disk that drops unsynced writes at a power loss. The loaded tables and the jobs' files were on another. The later commits change no transfer or ledger protocol.

| Seconds, roughly, into the sustained pass | Fault | Serving again, after the restart |
|---|---|---|
| 30 to 45 | One host of the largest bank loses power | 18 s |
| 60 to 80 | A site, with five whole banks, is cut off | |
| 95 to 109 | Two hosts of the second-largest bank lose power | 12 and 14 s |
| 125 to 135 | A whole site loses power | 8 to 10 s |
| 155 to 165 | Another host of the largest bank loses power | 41 s |

**All 1,172 analyses were delivered, without an operator.** Pooled DuckDB gave the same result for 1,167 of them, and for 298 of the wave's 300. For the other seven, it ran out of disk itself.
No result was delivered after one of the 270 revocations. All 40 banks' audit exports verified, and no node logged an error.
The clients' process logged nine errors of uvloop, for TLS connections that were already closed.

The faults cost much time: 4.8 analyses a second instead of about 8, a small p99 of 166 s, and revocations of up to 43 s. That compares with runs on other hosts.
The samplers died with their hosts, so the tables lack 11 to 17 s of those hosts' node CPU time, and the largest bank's queue waits before the tail.

### The wave

| Question | Answer |
|---|---|
| Duration | **79.1 s,** or 3.24 times the limit |
| The limit | **24.4 s:** the largest bank released 15.3 GB, over 5000 Mbit/s. All banks released 43 GB |
| The limit by the CPU time of the largest bank's hosts | 48.8 s: 1952 s on 40 cores |
| The limit by the CPU time of all hosts | 33.3 s: 10655 s on 320 cores |
| Small analyses: p50; p99 | 15.4; 32.1 s. 0 of 210 undelivered. 1446 MB from the largest bank |
| Medium analyses: p50; p99 | 34.3; 53.5 s. 0 of 75 undelivered. 4919 MB from the largest bank |
| Large analyses: p50; p99 | 58.3; 79.1 s. 0 of 15 undelivered. 8916 MB from the largest bank |
| Hosts done with 95% of their planning: half; 90%; last | 16.7; 20.2; 23.6 s |
| Hosts done with 95% of their scanning: half; 90%; last | 21.6; 42.2; 46.6 s |
| Hosts done with 95% of their sending: half; 90%; last | 48.9; 73.2; 76.6 s |
| Hosts done with 95% of their computing: half; 90%; last | 52.5; 72.8; 74.3 s |
| Analyses executing: half; 90%; all | 3.34; 8.92; 20.5 s |
| Analyses delivered: half; 90%; all | 19.3; 42.3; 79.1 s |
| Revocations: p50; p99; slowest | 0.36; 1.05; 1.05 s, of 17 |
| Nodes whose tasks were moved | 0 |
| Runs whose rows left twice | 0 |

|  | Largest bank, to 42 s | Largest bank, in the tail | Others, to 42 s | Others, in the tail |
|---|---|---|---|---|
| Hosts | 5 | 5 | 35 | 35 |
| Computing | 90% | 29% | 51% | 26% |
| Stolen | 7% | 5% | 12% | 7% |
| Waiting for disk | 0% | 0% | 1% | 0% |
| Idle | 3% | 65% | 36% | 67% |
| Links, sending | 54% | 27% | 19% | 10% |
| Links, receiving | 16% | 5% | 24% | 13% |
| TCP retransmissions | 8621 (0.07%) | 7016 (0.14%) | 23142 (0.07%) | 10166 (0.07%) |
| Links, by released bytes | 43% | 17% |  |  |
| Queue waits that ended, in s | `bulk_scans` 9266.4, `scanners` 3853.1, `link` 398.9, `planners` 3.4 | `link` 770.6, `bulk_scans` 23.7 | `streams` 411.0, `memory` 352.1, `link` 279.5, `bulk_scans` 245.7 | `memory` 974.3, `link` 127.5 |

### The sustained pass

| Question | Answer |
|---|---|
| Duration | **353.7 s,** or 2.35 times the limit |
| The limit | **150.3 s:** the largest bank released 93.9 GB, over 5000 Mbit/s. All banks released 334 GB |
| The limit by the CPU time of the largest bank's hosts | 260.5 s: 10421 s on 40 cores |
| The limit by the CPU time of all hosts | 164.4 s: 52623 s on 320 cores |
| In the first 180 s | **4.8 analyses a second,** and 249.8 MB a second from the largest bank. The rest ended after 174 s more |
| Small analyses: p50; p99 | 23.0; 166.0 s. 0 of 822 undelivered. 6299 MB from the largest bank |
| Medium analyses: p50; p99 | 83.9; 260.9 s. 0 of 292 undelivered. 32569 MB from the largest bank |
| Large analyses: p50; p99 | 250.5; 343.9 s. 0 of 58 undelivered. 55052 MB from the largest bank |
| Hosts done with 95% of their planning: half; 90%; last | 184.3; 198.2; 214.5 s |
| Hosts done with 95% of their scanning: half; 90%; last | 194.7; 225.8; 299.2 s |
| Hosts done with 95% of their sending: half; 90%; last | 323.8; 338.3; 344.5 s |
| Hosts done with 95% of their computing: half; 90%; last | 336.2; 349.2; 349.9 s |
| Analyses executing: half; 90%; all | 69.5; 164.7; 282.0 s |
| Analyses delivered: half; 90%; all | 104.0; 234.5; 353.7 s |
| One-row appends at the largest bank: p50; p99; slowest | 14.0; 26.8; 26.8 s, of 12 |
| Revocations: p50; p99; slowest | 3.52; 41.9; 42.6 s, of 270 |
| Nodes whose tasks were moved | 476 |
| Runs whose rows left twice | 341 |

|  | Largest bank, to 180 s | Largest bank, in the tail | Others, to 180 s | Others, in the tail |
|---|---|---|---|---|
| Hosts | 5 | 5 | 35 | 35 |
| Computing | 81% | 66% | 52% | 33% |
| Stolen | 7% | 4% | 10% | 5% |
| Waiting for disk | 1% | 1% | 1% | 0% |
| Idle | 11% | 29% | 37% | 61% |
| Links, sending | 58% | 63% | 29% | 16% |
| Links, receiving | 24% | 30% | 32% | 19% |
| TCP retransmissions | 91472 (0.15%) | 240755 (0.41%) | 457374 (0.20%) | 230613 (0.20%) |
| Links, by released bytes | 40% | 45% |  |  |
| Queue waits that ended, in s |  | `link` 143263.3, `bulk_scans` 7532.8, `scanners` 592.1, `planners` 58.9 | `link` 21031.7, `bulk_scans` 3548.8, `streams` 2527.6, `memory` 1976.2 | `link` 7565.6, `memory` 3101.5, `streams` 17.6 |

The last analyses to finish. Times are seconds from the start of the pass:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| forwarded_payments (614) | bank_01 | bank_27 | Yes | 42.0 | 128.1 | 225.9 to 345.1 | 345.1 | 353.7 | 1154; 4197 | `admission_queue` 143.0, `transfer` 120.8, `approval` 29.3, `compute` 8.4 |
| unseen_devices (698) | bank_03 | bank_25 | Yes | 69.3 | 149.4 | 94.0 to 348.6 | 350.1 | 351.5 | 1163; 4271 | `transfer` 196.5, `admission_queue` 9.8, `placement` 4.2, `permits` 3.1 |
| forwarded_payments (1104) | bank_03 | bank_36 | Yes | 163.1 | 171.4 | 194.4 to 343.9 | 343.9 | 350.8 | 1157; 3085 | `transfer` 172.5, `compute` 6.4, `permits` 5.1, `planning` 1.4 |
| large_held_out (1129) | bank_04 | bank_29 | Yes | 167.5 | 172.0 | 192.1 to 343.5 | 343.5 | 348.6 | 400; 1568 | `transfer` 169.0, `compute` 4.6, `approval` 3.0, `permits` 2.4 |
| large_held_out (529) | bank_04 | bank_17 | Yes | 28.1 | 37.8 | 50.6 to 333.9 | 333.9 | 345.8 | 583; 3228 | `transfer` 180.3, `dispatch` 79.7, `approval` 25.6, `admission_queue` 14.4 |
| payee_risk (1094) | bank_01 | bank_30 | Yes | 159.0 | 262.7 | 211.3 to 343.9 | 343.9 | 345.7 | 449; 2053 | `transfer` 135.0, `approval` 1.8, `compute` 1.6, `planning` 1.1 |
| large_held_out (950) | bank_08 | bank_39 | Yes | 113.0 | 134.7 | 141.6 to 329.7 | 329.7 | 345.6 | 1359; 4276 | `transfer` 193.9, `compute` 14.5, `approval` 2.6, `planning` 1.9 |
| amount_profile (966) | bank_01 | bank_38 | Yes | 115.6 | 202.5 | 207.0 to 344.2 | 344.2 | 345.4 | 433; 1190 | `transfer` 140.3, `admission_queue` 66.4, `approval` 15.4, `planning` 3.0 |

The slowest small analyses:

| Analysis | Requester | Escrow | In stages | Start | Executing | Largest bank's releases | Last release | Delivered | MB: largest bank; all | Longest phases, in s |
|---|---|---|---|---|---|---|---|---|---|---|
| watchlist_payments (386) | bank_02 | bank_17 | Yes | 11.8 | 103.8 | 30.8 to 225.2 | 225.2 | 227.4 | 234; 593 | `transfer` 78.1, `approval` 26.2, `admission_queue` 15.6, `dispatch` 15.3 |
| account_statement (547) | bank_01 | bank_37 | No | 31.7 | 50.5 | 230.6 to 231.2 | 231.2 | 233.1 | 0; 0 | `admission_queue` 141.6, `approval` 37.9, `dispatch` 5.5, `placement` 2.8 |
| shared_devices (546) | bank_04 | bank_17 | Yes | 31.6 | 145.0 | 49.4 to 227.1 | 227.1 | 231.5 | 161; 471 | `transfer` 70.6, `admission_queue` 9.8, `compute` 8.8, `permits` 3.4 |
| account_counterparties (265) | bank_01 | bank_08 | Yes | 2.5 | 155.4 | 27.9 to 187.9 | 187.9 | 197.9 | 88; 336 | `transfer` 28.9, `admission_queue` 17.3, `approval` 6.0, `planning` 4.1 |
| listed_accounts_active (129) | bank_01 | bank_38 | Yes | 1.1 | 37.9 | 23.8 to 184.1 | 184.1 | 194.6 | 24; 133 | `transfer` 44.2, `admission_queue` 41.8, `dispatch` 35.5, `approval` 34.5 |

### Why the last were last

| Cause | Evidence |
|---|---|
| A fault | A failed node's attempts start again: 341 runs released rows twice, and all banks released 285 MB per analysis instead of 140. The slowest small run in stages released 593 MB, where its peers need about 120 |
| Waiting for others | While a site was away, every run with one of its five banks waited. The slowest small analyses spent 22 s on approvals, and then 45 s in their requester's run queue |
| More work at one place | As without faults, the last large runs waited for the largest bank's links, which were 63% busy in the tail, while the other hosts were 61% idle |

### The history

The benchmark records too little for the history checker. So the fault run's load then ran for 300 s on 8 banks of 5 nodes on the same hosts, one node on each, with up to 314 analyses at once.
Thirteen hosts lost power, five of them a whole bank at once, and another bank was cut off for 20 s.

| Check of the one history | Verdicts | Delivered in time |
|---|---|---|
| With `--clock-skew 0.05`, and no outage declared | **P5 invalid**, the others valid | 1,340 of 1,340 |
| With `--clock-skew 0.11`, and both outages | All valid | 1,273 of 1,273 |

The first check found 43 records up to 65 ms out of order, and no missing permit. All came from one host. ICMP timestamps then showed that its clock was 78 ms behind the client's, and that the
hosts spanned 107 ms, so the declared 50 ms was false. A second reader confirmed that each pair is in order with the measured offsets. This history cannot show a real inversion below 0.1 s.

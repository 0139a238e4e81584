# Figures of release 0.3.0

These were measured on small inputs: 2 to 10% of the full size, with a workload and commands that [the full-size
workload](full-size-workload.md) has replaced. The commands and both plots are in commit cf38b7c.
[The missed targets](targets.md) and [the limits](roofline.md) explain them.

## Targets

Figures are from commit `93be7fa`. `bench/targets.sh STEP` runs one step, and prints every run.

| | Measure | Target | Result | Each run | Verdict | Step |
|---|---|---|---|---|---|---|
| T1 | p99 with 1% of nodes paused, over p99 without: small | 1.5 | 1.30 (408 and 313 ms) | 1.39, 1.05, 1.36 | Met | `t1` |
| | Medium | 1.5 | 1.39 (634 and 458 ms) | 1.38, 1.02, 1.70 | Met when pooled | |
| | Large | 1.5 | 1.14 (2.56 and 2.25 s) | 1.18, 1.04, 1.32 | Met | |
| | Delivered during faults | 99.9% | 1,584 of 1,584 | | Met | |
| T2 | Median time for 25 banks of 100,000 rows, over Trino's | 0.5 | 0.46 (109 ms; Trino 237, DuckDB 57) | Batches of ten: 0.45, 0.41, 0.49 | Met | `t2` |
| T3 | Analyses per core-hour in a wave of 300, over Trino's: scale 0.02 | 4 | 1.76 (7,986 and 4,549) | 1.78, 1.47, 1.76 | Missed | `t3` |
| | Scale 0.1† | 4 | 2.19 (6,787 and 3,101) | 2.20, 2.10, 2.19 | Missed | `t3-0.1` |
| | Over pooled DuckDB's: scale 0.02 | 0.5 | 0.17 | 0.16, 0.17, 0.17 | Missed | |
| | Scale 0.1† | 0.5 | 0.34 | 0.32, 0.34, 0.35 | Missed | |
| T4 | Time of a 5 GB join that no filter reduces, over pooled DuckDB's | 1.5 | 1.79 (1.53 and 0.85 s) | Seven: 1.46 to 1.68 s. The cold first two: 2.64, 2.17 s | Missed | `t4` |
| | The same with Trino (8.3 s) between the runs | 1.5 | 2.30 (2.55 and 1.11 s) | 2.55, 2.77, 1.77 s | Missed | |
| | 50 GB with 16 GB per escrow node | Completes | 31.6 s on [real machines](#real-machines) | 42.7, 29.4, 31.6 s | Met | |
| T5† | Slowest of 30 revocations of 200 runs, over the slowest of 30 idle ones | 10 | 31 (839 and 27 ms) | 143 to 839 ms; medians 496 and 15 ms | Missed | `t5` |
| | The slowest with the whole escrow paused | 3 s | 0.39 s | Five: 0.31 to 0.39 s | Met | |
| T6 | Approvals per second at one owner on 5 cores | 2,000 | 1,654 | 1,670, 1,654, 1,607 | Missed | `t6` |
| | Their time after 100,000 more contracts | 1.2 | 1.45 (1,138 a second) | 1,138, 1,120, 1,263 | Missed | |
| | Other members' p99 during one member's flood, over p99 without | 2 | 1.34 (99 and 74 ms) | 1.34, 1.79, 1.34 | Met | |
| T7 | Speedup from reusing a saved join of 5 GB of tables | 10 | 2.82 (934 to 331 ms) | Five: 892 to 997 ms, and 303 to 378 | Missed | `t4` |
| | Bytes that owners release for it | 0 | 0, instead of 685 MB | 0 in all five | Met | |
| T8 | p99 with 1,000 nodes over p99 with 200, at half of capacity: small, medium, large | 1.25 | 0.96, 0.94, 1.08, between the median passes | Small: 534, 350, 745 ms against 549, 766, 557 | Met, within a wide spread | `t8` |
| | The same at 10 analyses a second | 1.25 | 1.30, 0.96, 1.62, between the median passes | Small: 233, 275, 236 ms against 664, 170, 181 | Missed | `python -m bench t8 --rate 10 --seconds 15` |
| | An idle node's PSS and share of a core, after that run | 25 MB, 0.1% | 21.7 MB, 0.004% | The same in three windows of 10 s | Met | |
| T9 | Bytes released by a selective analysis, over the Arrow size of what it needs | 1.1 | 0.72 (11.7 MB of 5 GB) | The same in all three | Met | `t4` |
| | At 3 times capacity: throughput over capacity | Holds | 0.90 | 0.64, 0.90, 0.93 | Partly met | `t1` |
| | The excess gets a retryable answer | All | 5,549 of 5,550; one timeout | The accepted had a p99 of 18, 13, 11 s | Nearly met | |

† The host was contended: the virtual CPUs waited for 9 to 12% of the time that they ran, against under 1% elsewhere.

T1 ran at scale 0.1 and 20.6 analyses a second, with 1,267 small, 285 medium and 32 large ones per condition.
**Saving a join is expensive:** T7's saving run took 3.05 s, which three or four reuses repay.

## Against the first version

The first working version (`5d3b2f9`) and `93be7fa` ran alternately, three times each. The host was
contended, most of all in the first version's first run, so the other two pairs are the fairer ones.

```sh
python -m bench run --rate 8 --seconds 15 --warm-up 100 --seed 5101   # Also 5102 and 5103
python -m bench t2 --banks 25 --repeats 10
```

| | First version | Current |
|---|---|---|
| Small analyses, p50 | 958, 288, 332 ms | 194, 148, 129 ms |
| Small analyses, p99 | 7,200, 793, 778 ms | 374, 391, 261 ms |
| Analyses per core-hour | 1,709, 2,927, 2,974 | 5,327, 5,699, 6,334 |
| Disk writes per analysis | 26, 24, 23 MB | 6.5, 6.7, 6.5 MB |
| T2, median | 154, 184, 207 ms | 104, 100, 125 ms |
| Wave of 300 | Unfinished at the run's 130 s limit; 46 s with 4 failures; 40 s with 18 | 7.9, 5.8, 7.4 s |

## Real machines

200 machines of 2 cores ran `93be7fa`, with 1 Gbit/s links and a 30 ms round trip between sites. The workload had
scale 0.1 and 28 analyses a second. Faults were pauses and partitions of 1% of the nodes.
[The journal](real-machines.md) has the commands.

| Measure | Without faults | With faults |
|---|---|---|
| Small p50 | 0.45, 0.46, 0.46 s | 0.48, 0.49, 0.46 s |
| Small p99 | 1.48, 1.58, 1.09 s | 1.79, 1.27, 1.02 s |
| Medium p99 | 1.98, 1.83, 1.36 s | 2.25, 1.83, 1.59 s |
| Slowest large analysis | 14.4, 14.9, 10.9 s | 9.6, 6.3, 4.0 s |
| Delivered | 3,019 of 3,019 | 3,120 of 3,120 |
| Wave of 300 | | 9.6, 7.8, 5.1 s; 900 of 900 delivered |
| 50 GB self-join over 25 banks; escrow of five machines with 4 cores and 16 GB | 42.7, 29.4, 31.6 s, in under 9 GB each | |
| 50 GB of transactions joined to accounts | 26.9, 24.6, 24.0 s | |

1,000 nodes ran on 40 machines of 8 cores at commit `147f7ac`, with the same links and load, and no faults.

| Measure | 1,000 nodes | 200 nodes on the same machines, one pass |
|---|---|---|
| Small p99 | 0.81, 0.71, 0.78 s | 0.73 s |
| Medium p99 | 1.16, 0.97, 1.08 s | 0.87 s |
| Wave of 300 | 3.7, 3.4, 9.1 s | |
| Delivered | 3,350 of 3,350 | 1,110 of 1,110 |

## Method

- **Hardware.** An otherwise idle virtual machine with 32 AMD EPYC cores and 125 GB, on a shared host. All
  nodes, their workers and six client processes share it and one disk, with TLS over loopback and real syncs.
- **Workload.** The 14 analyses of `examples/fraud/`, over 3 to 25 of 40 banks of 5 nodes. Arrivals are
  open-loop and timed from their scheduled start, with an append and a revocation about once a second.
- **Scale.** 80% of analyses are small, 18% medium and 2% large, with inputs of up to 0.25, 5 and 50 GB
  times `--scale`. The scale is **0.02** unless stated, which measures mostly fixed cost.
- **Checks.** Every delivered result was compared with pooled DuckDB's, and none differed.
- **Percentiles** are nearest-rank, so the p99 of fewer than 100 values is their maximum.
- **Caches.** Owners cache decoded columns, never results, and an escrow keeps a large job's worker for 20 s. The baselines decode Parquet in every run.
- **Baselines** read the same Parquet files on the same cores. Trino 434 has statistics and 300 warm-up
  analyses, and still became faster with each wave:

```sh
micromamba create -y -p /tmp/trino -c conda-forge trino-server
export TRINO_HOME=/tmp/trino
```

[The benchmark's design](benchmark-method.md) lists what each command does not measure.

# How the benchmark measures

T1 to T9 are [the targets of release 0.3.0](README.md#names).

This entry describes the workload of releases 0.1.0 to 0.3.0. [The full-size workload](full-size-workload.md) replaced it,
and its commands are in the history at cf38b7c.

## Problem

The figure that matters is the p99 time from proposal to delivered result, under load and faults.
It is easy to flatter: a closed loop slows down with the system, failures drop out of percentiles,
exited workers vanish from CPU counters, and an untuned competitor loses by default.

## Workload

- **Analyses.** The 14 files of `examples/fraud/`, chosen uniformly. Each proposal varies the amount
  threshold and the period (30, 60 or 90 days).
- **Owners.** 3 to 25, uniformly, sampled with Zipf weights (exponent 1) in the order of bank size
  (exponent 0.8). The first owner drawn is the requester. The gateway chooses the escrows.
- **Size classes.** Three data sets on the same banks, under three table-name suffixes. Each is sized
  so that its 25 largest banks hold the class limit (250 MB, 5 GB, 50 GB of Arrow) times `--scale`.
  The size counts all five tables at 88 bytes per transaction, although an analysis reads only some
  of them. Classes are dealt in shuffled blocks of 50 (40, 9 and 1), since with independent draws a
  short run's cost would depend mostly on how many large analyses it happened to get.
- **Arrivals.** A Poisson process at half of capacity, or at `--rate`. Capacity is the delivery rate
  of 64 analyses in a closed loop, over the last 15 of 20 s. Latency counts from the scheduled start.
  A refusal or timeout is infinite. Percentiles are nearest-rank, so the p99 of fewer than 100
  analyses is their maximum; the count is printed beside it.
- **Clients.** Six processes run the analysts and time them. The main process only deals out work.
- **Warm-up.** 300 analyses of the same mix, 32 at a time, for the product and for each baseline.
- **Background.** About one append and one revocation a second. The revoked analysis is an additional
  one, and its next fetch must be refused, or the run fails.
- **Pauses.** `SIGSTOP` to a node's process group for 1 to 10 s, then another node. The benchmark
  does not cut links.

## Checking

Every delivered result is compared with pooled DuckDB after the timed window: names, types, row
order and values. Every example has a total order and sums decimals, so the comparison is exact.
The reference finds its tables with a regular expression, and shares no code with the planner.

A client cannot see which snapshots a run pinned. Checking against every combination of appends
would grow exponentially with the owner count, so appended rows lie after the period that the
analyses select. They create snapshots and invalidate saved joins, but **this benchmark would not
notice a stale snapshot**.

## Cost

CPU time is the sum over the supervisor, nodes, templates and workers, including reaped children,
until 1 s after the last delivery, since permits are closed after it. It includes the background
operations. The benchmark's clients are reported beside it, and not included. Each report splits the
time by process kind, names the busiest processes, and gives the steps of the three slowest small
analyses with the nodes that were paused meanwhile. Released bytes are the `byte_count` of the owners'
`release` audit records.

Owners cache decoded columns, never results. A repeated scan therefore skips the Parquet decoding
that both baselines repeat, and the workload's 15 tables per bank fit that cache. Comparisons of one
query also print each system's first, cold run.

## Baselines

Both read the same Parquet files, on the same cores, while the alliance is idle. Their results are
compared with the product's too.

- **Pooled DuckDB**: one instance with one thread per core and cached Parquet metadata. Views are
  created outside the timed window.
- **Trino 434**: one process with 40% of the machine's memory, the Hive connector, one partition per
  bank (so the owner list prunes files), `ANALYZE` on every table, and metastore and listing caches.
  It first runs as many warm-up analyses as the product. Its recursion depth is 3, which is what
  the one recursive analysis needs. No other tuning was tried. The examples use only SQL that both
  engines accept; one needed a column list on a CTE for that.

Wrong guess: Trino is ready once it answers a query. It answers system queries some seconds before it
can schedule a Hive scan, so readiness is now a scan of a probe table.

```sh
micromamba create -y -p /tmp/trino -c conda-forge trino-server
export TRINO_HOME=/tmp/trino
```

## Commands

`python -m bench COMMAND` starts a temporary alliance of 40 banks of 5 nodes, or uses a running one
with `--alliance DIRECTORY`. Seeds are new for each run, and printed. `--json` prints one object.
`bench/targets.sh` runs the commands with the published options.

| Command | Measures | Limits of the method |
|---|---|---|
| `run` | Passes of open-loop arrivals, then as many waves of 300 | |
| `t1` | The same arrivals with and without 1% of nodes paused, in alternating order, pooled over the repeats | Reuse is off. A second pass has other amount thresholds, but the same owners and periods |
| `t2` | 25 banks of 100,000 rows, alternating with both baselines | One query, repeated, so plans are memoized |
| `t3` | Analyses per core-hour in waves, without reuse, alternating with both baselines | Baselines run one query per core at a time |
| `t4` | A self-join, or a join to accounts, that releases every row, and both baselines, after three warm-up runs | With `--check-windows`, no baseline is timed. Set the escrow's memory with `cluster up --node-memory-mib` |
| `t5` | Revoking a purpose with 200 runs, once a tenth are ready, and idle, 30 times each; with the escrow paused | The 200 runs are the only load, and none is being fetched. The p99 of 30 is their maximum |
| `t6` | One owner's approvals per second on one core per node, before and after 100,000 contracts; other members' latency during a flood | The approvals are proposed with the other members' keys, without their gateways, and no run follows. The three runs before store 30,000 contracts themselves |
| `t7` | In turn: an analysis, another that saves a join, and the first one reusing it | |
| `t8` | The same rate and mean input on 40 and on 200 banks; PSS and CPU per idle node | The two sizes run one after the other, with different arrivals |
| `t9` | Released bytes over the Arrow size of the rows and columns needed | One analysis, whose needs are fixed in the benchmark |
| `overload` | Throughput and answers at 3 times capacity, and latency afterwards | A submission is retried for 5 s. It counts as retryable if a node answered `overloaded` |

On an alliance that spans hosts, CPU time is reported as `nan`, and pauses come from
`python -m bench pause DIRECTORY` on each host. The benchmark generates its data where it runs and
uploads it. Only `t4` uses the tables that the hosts generated themselves, and it regenerates them
locally for the check.

## Faults of the first method

| Fault | How it showed | Change |
|---|---|---|
| Scale 0.02 only | A large analysis took as long as a small one | T1 and T3 also run at scale 0.1. Its replicas take about 18 GB, and the machine has 65 GB free |
| T1 had 195 analyses per pass, with the faults always last | Ratios below 1 | 703 analyses per condition in alternating order, and over 4,000 on real machines |
| Capacity was 200 analyses divided by their time | It included the drain of the last large analysis | A fixed window |
| T8 warmed both sizes with 200 analyses | 45% more CPU per analysis on the larger one | 120 s' worth of arrivals, which is the idle timeout of workers and connections |
| T8's owners were smaller with 200 banks | 18% less input per analysis, which favored the larger alliance | Its data is scaled to the same mean input |
| T4 gave a node 16 threads, and pooled DuckDB 32 | Read in the launcher | The cap is removed |
| T4's reference needed the whole join in memory | 50 GB had to be checked by a separate script | `--check-windows` sums the reference over ranges of days |
| T7 saved one join, on memory that the virtual machine had never touched | 16 s | Every repeat saves one |

**Wrong guess: the single client process limited a wave**, since only 20 of 32 cores were busy. With
six client processes, commit 93516e8 still kept only 15 to 18 busy at scale 0.05. The clients used 39 to
55 ms of CPU per analysis, and no process of any kind used more than 55% of a core. The time was in
the nodes: see [targets.md](targets.md).

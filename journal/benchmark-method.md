# How the benchmark measures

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
- **Arrivals.** A Poisson process at half of the closed-loop capacity, or at `--rate`. Latency counts
  from the scheduled start. A refusal or timeout is infinite. Percentiles are nearest-rank, so the
  p99 of fewer than 100 analyses is their maximum; the count is printed beside it.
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

CPU time is the sum over the supervisor, nodes, templates and workers, including reaped children.
It includes the background operations and excludes the benchmark's client. Released bytes are the
`byte_count` of the owners' `release` audit records.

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

| Command | Measures | Limits of the method |
|---|---|---|
| `run` | Open-loop arrivals, then a wave of 300 | |
| `t1` | The same arrivals without and with 1% of nodes paused | Reuse is off, so that the second pass gains nothing from the first. It still has warmer connections |
| `t2` | 25 banks of 100,000 rows, alternating with both baselines | One query, repeated, so plans are memoized |
| `t3` | Analyses per core-hour in a wave, without reuse, and both baselines | Baselines run one query per core at a time |
| `t4` | A self-join that releases every row, and both baselines | Set the escrow's memory with `cluster up --node-memory-mib` |
| `t5` | Revoking a purpose with 200 runs, once a tenth are ready; idle; with the escrow paused | The 200 runs are the only load, and none is being fetched |
| `t6` | One owner's CPU per rule decision and per whole run; after 100,000 contracts; during a flood | Only a rejection ends at the decision, so the decision rate is that of rejections. The rate at 5 cores is extrapolated from CPU time; the measured rate is printed too |
| `t7` | An analysis without and with the join that another has saved | |
| `t8` | The same rate on 40 and on 200 banks; PSS and CPU per idle node | Owners are drawn from all banks, so the arrivals differ |
| `t9` | Released bytes over the Arrow size of the rows and columns needed | One analysis, whose needs are stated by hand |

On an alliance that spans hosts, CPU time is reported as `nan`, and pauses come from
`python -m bench pause DIRECTORY` on each host. The benchmark generates its data where it runs and
uploads it. Only `t4` uses the tables that the hosts generated themselves, and it regenerates them
locally for the check.

# Planning a query into stages

## Problem

[Partition plans](partition-plans.md) gave a run one partitioning and one merge. A second join key
forced a broadcast of a large side, an aggregate without a hard-coded merge formula had no plan, and
neither had a saved step or most group-size conditions. Each partition scanned the owners' tables again.

## Why the exchange is our own

Trino 434 ran as five processes on one machine, each limited to two cores by the JVM, with statistics,
on the 25 largest banks' Parquet files at scale 0.1. These are CPU seconds. Trino's are the third of
three runs, and the first took 1.3 to 2.8 times as long.

| Analysis | Trino, five nodes | One DuckDB query | Stages | Of those: scans, hashing and dividing, stage SQL |
|---|---|---|---|---|
| `forwarded_payments` | 57.7 | 11.2 | 23.9 | 3.9, 13.8, 6.2 |
| `payee_risk` | 40.1 | 9.5 | 14.1 | 3.9, 6.2, 4.0 |
| `amount_profile` | 36.3 | 8.0 | 12.9 | 3.2, 6.4, 3.3 |
| `active_payers` | 56.5 | 15.6 | 15.8 | 2.7, 7.1, 6.0 |
| `join_sum` | 46.5 | 7.9 | 13.8 | 3.5, 7.1, 3.2 |
| `join_stddev` | 40.9 | 7.3 | 15.0 | 2.8, 7.9, 4.3 |
| `join_distinct` | 100.9 | 17.7 | 23.0 | 3.5, 6.4, 13.1 |
| `join_median` | No exact quantile | 8.4 | 21.9 | 3.2, 8.8, 9.9 |

`python -m bench.stage_plans` gives them, with `--trino-home` for the first column. Each figure is one
run on a busy machine, and repeats differed by up to a third. The comparison favors the stages: they run
in one process with 16 buckets, without the sockets and serialization that Trino's figures include.

Speed was not the only reason. Trino has another SQL dialect, so a query would mean one thing when
small and another when large. Its workers open their own sockets, which a revocation cannot reset and
a sandbox would have to allow. So each stage is DuckDB SQL, and only the exchange is ours.

The stages' SQL costs less than the one query, except for the median, because each bucket's hash table
fits a cache. The benchmark divides rows with Arrow's `sort_indices` and `take`, which costs more than
the join. That step decides whether a run stays within 1.5 times DuckDB's CPU time.

## Options for the planner

| Option | Verdict |
|---|---|
| Extend the search over requirements, from the consumer to the scans | Not built. It lets each read of a fragment choose a hash, but a fragment leaves its owner once |
| Use DuckDB's optimized plan | Not built. It depends on parameter values and statistics, and its operators have no SQL form |
| Put the hash's SQL or the sizes into the request to an owner | Refused. An owner would run another member's text, or learn the others' sizes |
| **Place operators bottom-up for given hashes, and change one hash at a time** | Chosen. Planning a reference analysis takes 7 to 80 ms |

Each pass records the hashes that would have saved one of its exchanges. The search tries each on its
fragment, shared relation or aggregate, and keeps it if the cost falls. The cost constants are estimates
and were not tuned. An owner gets indexes into a list of keys that it derives from the contract. The
choice of key and the bucket count tell it roughly how the sizes compare.

The planner knows sizes and no distinct counts. So it assumes that a grouping may have a few huge
groups, unless its keys are a subject or the keys of a join of two large tables.

| Operator | Method |
|---|---|
| Aggregate | Partial values before each exchange. Beyond `count`, `sum`, `min` and the like, they come from `EXPORT_STATE`, for signatures that pass a check on a sample |
| `DISTINCT` aggregates | One exchange by the keys and the argument, with a branch per argument. None if the rows already are partitioned that way |
| Quantile | A histogram locates the bin of each rank, and a second pass reads only those bins |
| Grouping sets | Each row is paired with each set, which gives a plain aggregate |
| `NOT IN` | A hash join, and two broadcast counts that tell false from NULL |
| Join | A row with a NULL key is hashed by other columns. The probe side of a hot key can be divided |
| `max(x, n)`, `min(x, n)` | Each task's list, then the first `n` of their sorted concatenation. Exchanging the rows took 8.9 instead of 3.8 CPU s at scale 0.1 |

## Recursion

DuckDB builds the hash table of a recursive join on the table, so that it can reuse it, and cannot spill it. `trace_funds` was
refused at 100 MiB a node, and its last job took 11 to 13 s on the testbed. For three hops from 50 accounts over 12 million rows:

| Option | CPU s | Verdict |
|---|---|---|
| As DuckDB plans it | 3.3 | One node, and refused if the table does not fit |
| Hash the working table, with `build_side_probe_side` disabled | 0.26 | It scans the table in every iteration, so a deep recursion is slow. Now the retry after an out-of-memory error |
| **Unroll it, if a counter bounds its depth** | 2.8 with decoding, extrapolated from a tenth of the rows | Chosen, since all nodes share that work. The owners hash the table once, and only each hop's rows are exchanged |
| Peel a few iterations of any recursion | Not built | The remaining recursion still needs the whole table on one node |

## Checks

An in-process executor forms tasks at random in every way that the model allows, with 1 to 7 buckets.
All 22 TPC-H queries and 32 of the 36 reference analyses have stages and equal one DuckDB query. The other four
are lookups that run as one job. Of 13,700 compared generated queries, 7,703 had stages, and none returned other
rows. Another 2,171 had no work to divide, and 3,826 had no generated SQL, since the generator favors rare syntax.

## Wrong guesses

- **The chain join needed statistics.** DuckDB kept cross products in 5 of 20 shuffled comma joins of 12
  Arrow inputs, and in 3 of 12 after they were copied into tables. Raising
  `approximate_join_order_threshold` changed nothing. With each condition written on its join, none of 520
  chains of 4 to 30 tables had one. So a query with more than three cross products runs as generated SQL.
- **A formula could interpolate a quantile.** `lo * (1 - d) + hi * d` differed from DuckDB in 1% of groups of
  `DECIMAL(18,2)`, and wide decimals round in another way. The window function `fill` gave identical values
  for every numeric type, though not for timestamps, infinities or NaN.
- **Every join of large inputs has a key with many values.** The joins inside the two-pass quantile made a
  five-valued key look like one, and the search hashed the whole fragment by it. An aggregate's estimate no
  longer counts as evidence.
- **Finer bins are better.** With 1,024 bins per power of two, the median's histogram took 3.8 s. With 64 it
  took 2.4 s, and the second pass went from 1.5 to 1.8 s.

## Limits

- A query with a lambda, a row value, a table function, `PIVOT` or `COLLATE` has no generated SQL, and runs as
  one job.
- `list`, `mode`, ordered calls and quantiles of other types than numbers need a whole group in one task. So
  does a window's partition. A recursion without a bound on its depth runs in the last stage.
- An exact median's SQL costs three times a sum's, since it stores the join's output and reads it three times.

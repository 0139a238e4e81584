# Part pruning

This is the design of release 0.3.0. [scheduling.md](scheduling.md#pruning) has its successor.

## Problem

A filter on one week of a table with 1,000 daily parts should cost what that week's 7 parts cost. DuckDB
skips row groups by their footers. The [column cache](column-cache.md) skipped nothing: it decoded and kept
every part, and a table above its limit never used it, however small the range that analyses ask for.
Small appends are [merged](tables.md), so a real table has 1,000 parts only at tens of gigabytes. The second
case below is the more common one.

## Where the bounds come from

CPU time to get one timestamp column's bounds, single runs:

| Option | 8 parts of 1 million rows | 1,000 parts of 10,000 rows | Verdict |
|---|---|---|---|
| Store them in each snapshot | | | Not built. Every append would copy the bounds of all parts, and stored tables have none |
| Scan the column, grouped by file | 110 ms | 786 ms | Grows with the rows |
| Cast the text of `parquet_metadata` | 12 ms | 197 ms | This code would have to know each writer's rules for truncated strings, NaN and missing statistics |
| **`min` and `max` of each part** | 4 ms | 80 ms per 200 parts | Chosen. DuckDB answers from the footer where that is exact, and otherwise scans |

The sender keeps the bounds in memory. They are compared with the constants that the cache's evaluator has
already converted without loss, so time zones and decimals need no rule of their own. NaN sorts last, and
`NOT` and `IS NULL` exclude nothing. A scan of less than 4 MiB is not pruned.

`test_pruning.py` compares seeded predicates over 15 types with a filter on all rows, for files from
DuckDB, Polars and PyArrow, with and without statistics. It failed for each of four mutations: NaN as an
ordinary value, `>` for `>=`, a truncated upper bound, and ignoring `NOT`.

## Gain

CPU time in ms, in one process, three alternated runs at a load average of 40 to 50. Both sides verify their
reads and cache footers.

| Scan | Without | With |
|---|---|---|
| A week of 1,000 parts: loading the cache | 3,875, 3,880, 3,700 | 36, 22, 33, after the bounds |
| The same: later scans | 125, 103, 91 | 11, 6, 9 |
| The same: size of the cache | 408 MB | 3 MB |
| The same without a cache: first scan, which finds the bounds | 202, 239, 255 | 895, 785, 827 |
| The same without a cache: later scans | 100, 95, 114 | 19, 14, 18 |
| Three hours of 8 large parts: the scan that loads the cache | 843, 714, 826 | 151, 159, 132 |
| The same: later scans | 13, 15, 16 | 6, 5, 5 |
| The same: size of the cache | 338 MB | 42 MB |

The price is the first scan of a sender: 0.7 ms per part for the bounds, where DuckDB alone needs 0.2.

Aggregates, partitions and filters that the cache cannot evaluate are left to DuckDB, which reads the same
1.8 MB once it has the footers. A first version pruned those too, from any conjunct that it understood. That
cut an aggregate over the week from 66 to 76 ms to 13 to 17 (one run each). It was removed: the first scan
became slower, it needed rules for subqueries and samples, and 0.06 ms per part is small beside scanning
one real part, which takes 60 ms or more.

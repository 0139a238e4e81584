# The CPU time of an owner's scan

## Problem

In a wave, scanners used 55% of the CPU time of the largest bank's hosts, which set the small analyses' p99. A lookup over 90 days
reads 84 million rows there. Figures are one thread's CPU time over four parts of that bank's reference transactions, on a machine with a
load average of 35 to 100. Compare only figures within one table or sentence.

## The format of a part

The guess was that the verifying file system was the overhead. It costs 0.3 ns per stored byte, or 4 to 6 ns per row. Most of the time
was LZ4, which finds many short matches in plain integers. Nanoseconds per row to read one column, in one run:

| Writer's options | MB per part | Payer | Time | Reference | Description |
|---|---|---|---|---|---|
| LZ4, as in 0.3.0 | 59 | 8.8 | 15.8 | 41 | 45 |
| No compression | 99 | 4.0 | 4.5 | 21 | 25 |
| **Version 2 encodings, LZ4** | 44 | 4.8 | 5.0 | 19 | 15 |
| Version 2 encodings, zstd | 34 | 4.4 | 6.3 | 35 | 28 |
| Dictionaries for all columns, which DuckDB needs to write Bloom filters | 81 | 8.5 | 12.9 | 29 | 17 |

Whole scans with their encoding, in nanoseconds per table row, three alternated runs. The last column is DuckDB alone on the new parts.

| Fragment of | Old parts | New parts | DuckDB's own files and export |
|---|---|---|---|
| `account_statement`, a busy account | 112 to 127 | 48 to 60 | 40 to 48 |
| `payment_by_reference` | 47 to 59 | 24 to 35 | 24 to 31 |
| `structuring` | 35 to 37 | 19 to 23 | 14 to 17 |
| `forwarded_payments`, all rows | 130 to 133 | 107 to 113 | 31 to 37 |

Parts that were loaded earlier stay as they are. Arrow's writer can add Bloom filters to any column. On one part they cut a lookup by reference
from 18 to 4.5 ns per row, and an `IN` list from 30 to 15, for 6 MB. That was not built, because Arrow's writer would have to keep every DuckDB type.

## Lookups

DuckDB decodes the other columns only where a condition on one column matches. For `payer = $id OR payee = $id` it decodes them all. If the estimate
says that few rows match, a first statement now finds their indexes, and gives up at 32 per part. That took an ordinary account's statement from 29 to 18 ns per row.
Pages of 64 KiB halve the second statement when it has 20 rows of a part.

| Tried without gain | Result, ns per row |
|---|---|
| Two statements for an `IN` list | 21 became 25: the list itself is the cost |
| The list as a semi-join | 21 became 18, too little for a rewrite that may change the order of rows |
| A page index | No change |
| No prefetching, to read only the pages that are needed | 16 became 44, since each page then verifies a block |
| No merging of neighboring reads | No change |

## Small tables

Without [the column cache](column-cache.md), each scan of a tiny analysis opens and decodes Parquet again. Milliseconds per statement, with warm and with cold CPU caches:

| | 5,000 accounts | 100,000 transactions |
|---|---|---|
| A view of the parts | 1.2; 3.4 | 3.1; 4.3 |
| The same, prepared | 1.3; 3.2 | 2.6; 3.9 |
| **A DuckDB table** | 0.4; 1.1 | 0.9; 2.7 |
| The same, prepared | 0.4; 1.0 | 0.8; 2.2 |

A scanner therefore turns a table of up to 4 MiB into a DuckDB table at its second scan, within 48 MiB. DuckDB remains the only evaluator of filters.

`python -m bench fixed-cost --banks 25 --nodes-per-bank 3` on an idle machine, three runs of each, alternated with cf38b7c:

| | Median, ms | CPU of nodes, ms | Of scanners and senders |
|---|---|---|---|
| 0.3.0, six runs | 96 to 135 | 387 to 511 | 59 to 81 |
| With decoded tables | 164 to 172 | 633 to 662 | 237 to 246 |
| The same without the [key check](local-joins.md) | 111 to 117 | 467 to 489 | 157 to 159 |

The scans were the wrong guess for most of the difference. The check fails for this join, after a proof from each owner, a job and a second round of requests.
It is [now skipped](local-joins.md#small-tables) on such tables. Three more alternated runs then took 111, 111 and 129 ms, against 101, 100 and 103 for 0.3.0.
Scanners and senders still use 160 ms of CPU time instead of 66, and the nodes 483 to 535 instead of 407 to 419.

# A column cache at the owner

Release 0.4.0 removed this cache: see [scheduling.md](scheduling.md).

## Problem

On the reference workload, senders used 124 ms of CPU per analysis, or about 5 ms per stream, although
most streams had a few thousand rows. `perf` put 35% of the stream workers' time in DuckDB, 19% in
Python, 16% in the kernel and 13% in libc, much of it `malloc`. No function had more than 6%. That is
the cost of parsing, binding and planning a statement with cold CPU caches, and of decoding the same
Parquet pages again. All 25 fragments of the 14 example analyses were a column list, with at most a
conjunction of comparisons with parameters.

Unless stated otherwise, figures are single runs on 25 banks of 3 nodes at scale 0.02, 100 analyses after
100 small ones, on a 32-core machine with a load average of 20 to 50 from other work. Load raises CPU
times, and the first "before" figure had the least of it.

## Options

| Option | Result |
|---|---|
| Prepared statements | 18% of a statement's time, [measured earlier](streams.md) |
| Cache encoded fragments | Not built. Parameters differ between analyses, so it would only reward a benchmark that repeats them |
| Cache decoded columns, and let DuckDB evaluate the constants | Not built. One statement per stream is the cost to be removed |
| **Cache decoded columns, and filter them with Arrow** | 124 to 68 ms with all size classes; 100 to 42 ms with small analyses only |

A stream that hits the cache needs no thread handoff up to 4 MiB. Of the 68 ms, DuckDB still had about
8, for misses. For 6.3 million rows of five columns, the sender used 127 ns per row with DuckDB and 64
with the cache.

## Two evaluators must agree

The price is a second evaluator for filters, whose error would release rows that the contract
excludes. It is therefore small, and declines whatever it is not sure of:

- DuckDB's parser produces the syntax tree. Apart from the column list and the `WHERE` clause, the tree
  must equal that of `SELECT 1 FROM source`, so a clause that this code does not know disqualifies it.
- DuckDB decodes the columns, so types and values are its own.
- A constant must convert to the column's type without loss. `amount > 1.495` on two decimal places,
  an overflow, or a date in any but the ISO form goes to DuckDB. Decimals and doubles are compared only
  within 15 digits, where both conversions are exact inverses.
- A NaN is the greatest number in SQL and unordered in Arrow, so `x > c` is computed as `NOT (x <= c)`.

`test_selections.py` compares both evaluators on 16 column types and their extreme values. `LIKE`,
functions, list parameters, aggregates, partitions and join keys always use DuckDB, at the old cost.

## What is cached, and when

A key is a column of a part, and only [parts that can match](part-pruning.md) are loaded. The cache has 1/16 of the node's `memory_bytes`, at
most 4 GiB. A column leaves after five minutes without use, and an idle node's sender exits anyway.

The first version loaded every missing column during the scan. For large parts a miss then cost 175 to
190 ns per row, against 155 for the first DuckDB scan and 127 for later ones, and a selective filter
loses DuckDB's pruning as well. That would have raised the p99 of the large class, whose tables are
scanned rarely. Now only a part of up to 8 MiB is loaded during a scan. A larger one is loaded in the
background after its second scan, and only while a quarter of the cache is free, so that a table that
exceeds the cache does not cycle through it.

The cache helps repeated analyses over the same tables, which is what the benchmarks run. Pooled DuckDB
decodes its Parquet files in every run. The first two scans of a large table gain nothing. An
escrow could tell from a stream's timing that the owner recently scanned the same columns, as it could
from the page cache before.

## A leak found on the way

Cached columns hold rows that a filter excludes, so the bytes of a stream were searched for such values.
They were there already, without the cache: DuckDB's Arrow export copies whatever its vector holds into
the slot of a NULL. One batch had values of excluded rows in those slots, and another had heap pointers.
Every result was still correct, so no test had noticed. `clear_null_slots` now rewrites each column that
has NULLs. Arrow's `take` has no kernel for view types, which DuckDB exports cleanly, so nested types
are rebuilt child by child.

For the same reason the cache keeps no view types, and at first kept no [dictionaries](large-streams.md):
filtering either keeps the excluded values in a shared buffer. A batch is sliced only after its filter, because the IPC
writer pads a slice with the values that follow it.

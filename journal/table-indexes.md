# Key indexes of tables

[key-index.md](key-index.md) is about the ledger. Figures here are CPU times on four cores of a shared virtual machine, with a warm page cache, at the
largest bank's full size: 84 million transactions with IBAN ids, in 81 parts. The same run varied by 30% with the machine's load.

## Problem

A lookup of one account decoded every row of its window: 8 s of CPU time at that bank. The alliance finished about 6 lookups a second, and
lookups were two thirds of the small class's scan time there.

## Layouts that lost

A prototype compared these on 16 parts. Times are milliseconds for an account's 8 rows, and for a list of 20 accounts.

| Layout | Bytes per row | Account | `IN` 20 | Why not |
|---|--:|--:|--:|---|
| Parquet alone | 57 | 791 | 1,255 | |
| **A hash index beside each part** | 80 | 45 | 378 | Kept |
| Parquet Bloom filters | 63 | 90 | 977 | A list matches most row groups |
| The index, and row groups of 8,192 rows | 86 | 19 | 138 | Other scans are 30 to 45% slower |
| The index, and a copy in 64-row blocks | 169 | 5 | 17 | Three times the disk |
| The index, and uncompressed Arrow parts | 170 | 5 | 16 | The same, and a new stored format |
| The index, and Vortex parts | 76 | 32 | 346 | Verified reads remove most of its gain |
| Three copies sorted by key | 225 | 43 | 55 | Four times the disk |
| A DuckDB file per part, with ART indexes | 186 | 22 | 47 | Three times the disk, and unverified reads |

## Each change by itself

One account's latest 200 payments, from or to it, in milliseconds. Rank 0 is the busiest account.

| Rank | Its rows | No index | Index and page maps | With the exclusion of parts past the limit |
|--:|--:|--:|--:|--:|
| 2,000,000 | 14 | about 8,000 | 37 | 32 |
| 100,000 | 91 | about 8,000 | 465 | 80 |
| 10,000 | 280 | about 8,000 | 664 | 217 |
| 1,000 | 837 | about 8,000 | 1,513 | 261 |
| 30 | 5,066 | about 8,000 | 3,775 | 284 |
| 0 | over 16,000 | about 8,000 | 8,925 | 200 |

The last column also has two smaller changes, which explain its first three rows: Arrow decodes the pages, and the estimate prices a
fetched row rather than its row group, so that a lookup is one or two tasks instead of 41.

**The index alone was not enough.** DuckDB reads and verifies whole column chunks for one row: 5 MB and 4.7 ms for six columns. From 32 rows in
a part that is a third of a scan. Accounts are Zipf-distributed, and nearly half of the lookups have over ten rows per part.

| Attempt to fetch a row | Milliseconds per part, for 1 row; for 32 |
|---|---|
| `file_row_number IN (...)` | 6.2; 44 |
| Without prefetching | 6.3; 67. Each page header costs a verified block of 256 KiB |
| Parts written with `WRITE_PAGE_INDEX` | 6.9; 51. DuckDB does not use it for row numbers |
| The same, filtered on a stored ascending column | 4.3; 57. It would also need a hidden column |
| **A page map, and a small file of only those pages** | About 0.7 per row, and no cost per part |

The page map needs 100 lines of Thrift, since no Parquet library exposes pages. It is 72 kB per part. It is used only for flat types that Arrow
and DuckDB read alike. Any other column takes the first row of this table.

**Two wrong assumptions about order.** The first page reader gave DuckDB one file per column, and joined them by position. DuckDB turns an `IN` list of
six or more values into a join, after which rows have no order, so values of different rows were paired. The generated tests found it before it was
merged. The same rewrite reordered the rows of the fallback under four threads, which was merged and then fixed.

**Parts past a limit** are excluded only after a count of real rows. The index's own counts would save that statement, which is 40% of a busy account's
time, but a hash collision would then lose rows.

## Decisions

| Question | Choice | Reason |
|---|---|---|
| Which columns | Each that a scan compares for equality, from its first use | A build costs 80 to 110 ms per part and column, about one unindexed lookup, and the page map 100 ms once. A frequent value has one entry, so no selectivity must be guessed |
| Where the list of columns is kept | Nowhere. A lookup asks all nodes again after a minute | A ledger record would need an archive rule, a migration and a way to forget. The first lookup after a merge scans one part |
| Priority of a build | Niceness 19 for two minutes | On 40 hosts, builds at +3 took 793 CPU-s of a first wave, partly on saturated hosts. At 19 for ever, a flood of lookups would starve its own index |
| Who probes | The estimate, and each task again | A probe takes 50 µs per part and column. Row numbers in messages would need their own validation |
| Most rows fetched from a part | 256 | With 4,096, the lookups took 23.3 s instead of 22.4, and a busy merchant 4.6 s instead of 3.0 |
| What the escrow sees | A lookup has a fixed size class and no part ranges | Candidates include rows that the filter drops |

## Result

`python -m bench.owner_scans DIRECTORY`, with and without `--no-indexes`. The runs of a pair were simultaneous. "Without" also lacks the
two-statement lookup that indexes replaced, so it overstates the old cost of an `OR`: 49 ms per part in the prototype, against about 100 here.

| | Without | With |
|---|---|---|
| 182 small analyses, CPU seconds | 272, 213, 213 | 87, 69, 70 |
| The slowest of them | 10.1, 8.5, 8.5 | 2.1, 1.9, 2.0 |
| `--analyses lookup`: median | 8.0 (30 lookups, one run) | 0.067, 0.050, 0.052 |
| The slowest of 200 | 8.9 | 0.44, 0.32, 0.30 |

`python -m bench.table_history DIRECTORY` runs one node, with 148 million transactions in 13 months and 34 million in 90 days. That is 40% of the
largest bank's rate; the whole rate needs 20 GB. Seconds from proposal to result, for three passes of 40:

| Analysis | 90 days: median | 13 months: median | Ratio | 13 months: slowest |
|---|---|---|---|---|
| 30 days of `case_accounts` | 0.165, 0.151, 0.125 | 0.165, 0.159, 0.129 | 1.00, 1.05, 1.03 | 0.43, 0.37, 0.23 |
| 30 days of `structuring` | 0.256, 0.315, 0.302 | 0.245, 0.337, 0.288 | 0.96, 1.07, 0.95 | 0.43, 0.41, 0.36 |
| A lookup over all rows | 0.191, 0.143, 0.160 | 0.252, 0.182, 0.216 | | 0.43, 0.22, 0.28 |

## What remains

Half of a lookup's scan time is Arrow's decoding of whole pages: 0.35 ms for a row of five columns. Smaller batches of pages gained nothing. Lowering a
page header's value count to the last needed row saved a quarter of that step, but a scanner then took 72, 68 and 75 ms per lookup, against 81, 80
and 67. Caching outputs by key would serve the busiest accounts, but its timing would tell an escrow which accounts others look up.

Half of the rest is three analyses that release or deduplicate every row of a week. Per part of a million rows, DuckDB takes 21 ms to decode an IBAN
column and 110 ms more to deduplicate it. Reading and verifying are 4 to 20% of these scans, and encoding up to 55%.

Grouping tasks of fewer parts lets runs with different windows share more through the scan cache. For 47 analyses that aggregate or deduplicate:

| Parts per task | CPU seconds | MB sent |
|--:|--:|--:|
| 6 (kept) | 27.5 | 419 |
| 2 | 23.7 | 517 |
| 1 | 21.6 | 564 |

The largest bank's links and cores have about equal floors, so this was not kept. Not tried: partial aggregates below a join or under `ROLLUP`,
which would shrink `watchlist_payments` and `corridors`, but change the flows that officers approve.

# Differential testing of the data path

## Problem

The column cache, Arrow filters, packed segments, partitions, shared join keys and planner version 2
arrived together. Their tests use mostly the project's own schemas, and few cross all of the layers.

## Method

`tests/integration/differential` runs generated contracts through the public client, on four banks,
and runs the same SQL on one DuckDB database.

| Part | Coverage |
|---|---|
| Tables | 36 columns: signed and unsigned integers, decimals up to 38 digits, floats, text, binary, times of every unit, intervals, JSON and nested types. Each part draws its own cardinality, share of NULLs and boundary values |
| Contracts | Selections, aggregates, six join kinds, subqueries, windows, set operations, shared CTEs, shared join keys, saved and reused steps, functions and `min_group_size`. Constants and parameters often have another type than the column |
| Table changes | The same contracts after an append, a replacement and a drop |
| Result | Names, Arrow types and the multiset of rows |
| Releases | Each audited stream has the columns of a flow, and at most the bytes of the rows that the flow's filter and keys admit. The bound has 4 KiB and some bytes per row of slack, so it does not see a few extra rows |

Seven seeds, with 20,000 to 300,000 rows in the largest owner's first part, compared 2,571 results,
of which 372 were partitioned and 149 reused a step. No row differed. A contract on which the reference
itself fails is skipped.

Three scripts, which are not kept, added:

- 33 output types under `min_group_size`, a postcondition and a saved step;
- 31 kinds of Parquet column, mostly written by PyArrow, such as half floats, views and the null type;
- a table of 3.9 million rows with a hot key, in slices and large cached parts.

The committed subset caught each of three seeded faults: an integer packed one bit too narrow, an
owner that ignores the join keys, and overlapping hash partitions. Compressed segments were not
exercised, because loopback streams are not compressed.

## Findings

| Finding | Since | Outcome |
|---|---|---|
| A saved step lost a column's `ENUM` type or collation, so the outer query compared it as plain text | 0.1.0 | Refused in planner version 2. For a stored contract of version 1 the escrow keeps the step in a temporary DuckDB table, which has both, and does not save it |
| A fragment with only null-typed columns and 8,192 or more rows declared a size of 0. The escrow refused it and retried without end | Packing | Fixed |
| `min_group_size` refused a query whose output has no verified SQL text | Version 2 | [Fixed](planner-versions.md) |
| A comparison of intervals blocked pushdown, partitioning and group sizes | 0.1.0 | [Fixed](planner-versions.md) in version 2 |
| A filter that compares a `TIMESTAMP` join key with a `TIMESTAMP_NS` constant is copied to the other side. A year after 2262 there fails the cast, and the run, although DuckDB answers | 0.1.0 | The planner does not count that cast as one that can fail, and changing that would take a planner version. The refusal now names the cause and the remedy. One more contract with that cast and no such join was refused too; it was not analysed |

The generated contracts found the third, fourth and fifth. The first two needed types that the
generator does not have.

## Wrong guesses

- The diff suggested the Arrow filters (NaN, mixed types) and the narrowing of integers. Neither failed.
- The first bound on released bytes reported over-releases. It had missed that a stream spends 16 bytes
  on every `BLOB` and `UUID`.

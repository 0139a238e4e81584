# Differential testing of the data path

## Problem

The column cache, Arrow filters, packed segments, partitions, shared join keys and planner version 2
arrived together. Their tests use mostly the project's own schemas, and few cross all of the layers.

## The first generator

It ran generated contracts through the public client, on four banks,
and ran the same SQL on one DuckDB database.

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

### Findings

| Finding | Since | Outcome |
|---|---|---|
| A saved step lost a column's `ENUM` type or collation, so the outer query compared it as plain text | 0.1.0 | Refused in planner version 2. For a stored contract of version 1 the escrow keeps the step in a temporary DuckDB table, which has both, and does not save it |
| A fragment with only null-typed columns and 8,192 or more rows declared a size of 0. The escrow refused it and retried without end | Packing | Fixed |
| `min_group_size` refused a query whose output has no verified SQL text | Version 2 | [Fixed](planner-versions.md) |
| A comparison of intervals blocked pushdown, partitioning and group sizes | 0.1.0 | [Fixed](planner-versions.md) in version 2 |
| A filter that compares a `TIMESTAMP` join key with a `TIMESTAMP_NS` constant is copied to the other side. A year after 2262 there fails the cast, and the run, although DuckDB answers | 0.1.0 | The planner does not count that cast as one that can fail, and changing that would take a planner version. The refusal now names the cause and the remedy. One more contract with that cast and no such join was refused too; it was not analysed |

The generated contracts found the third, fourth and fifth. The first two needed types that the
generator does not have.

### Wrong guesses

- The diff suggested the Arrow filters (NaN, mixed types) and the narrowing of integers. Neither failed.
- The first bound on released bytes reported over-releases. It had missed that a stream spends 16 bytes
  on every `BLOB` and `UUID`.

## One generator for the whole dialect

Release 0.3.0 returned wrong rows for a window's `FILTER`, `count(t.*)` and `ASOF RIGHT JOIN`. Neither that
generator nor the planner's wrote any of them: both filled a few templates. [Generated queries](../docs/testing.md)
describes their replacement.

| Question | Options | Choice |
|---|---|---|
| Valid calls of about 1,000 function names | A static table of calls; trying arguments | Trying them, once per run, takes 2 s and finds calls for 632 names |
| Results that SQL leaves open | Compare with tolerance; generate none | Ties are broken by construction. A remaining mismatch is `undefined` only if the reference disagrees with itself over eight row orders: 3 of 8,000 queries |
| Defects of DuckDB | Trust the reference | It also runs without its optimizer and with four threads. An ASOF join is wrong in all three, so the reference gets a range join instead |
| Threads on small tables | 123,000 rows per table | Row groups of 2,048 rows, which only a database file can have |
| Cost | Only running nodes | About 0.2 s of CPU time per query in process, and over 0.34 s on nodes, where every owner plans again. Scans are the largest part of the first, at a fifth |

On 0.3.0, 41 of the first 2,000 seeds differed, among them the window `FILTER` and the ASOF join. `count(t.*)` took
until seed 1,762 after its share was raised.

### Findings

About 35,000 queries in process and 1,200 on running nodes, while the generator was still growing:

| Finding | Effect | Outcome |
|---|---|---|
| `table.column`, when the planner had renamed one of two unaliased tables of that name | Refused; wrong rows if an outer alias had the name | Qualifiers are resolved by scope |
| `TRY(list_dot_product(...))` over Parquet is NULL for a whole vector if one list has a NULL | Lost rows; a defect of DuckDB | Refused. Without `TRY`, such a list can fail the run even if a filter drops its row |
| `bitstring_agg(x)` takes its range from column statistics | Other bits, or a failure after the release | A distinct count inside `bit_count`; otherwise refused |
| `LIMIT (SELECT ...)` in generated SQL | Partitioned and reusing runs failed | It has no generated form |
| A partition cut inside a recursive term | The planner crashed | No such cut |
| DuckDB's `projection_pullup` makes an invalid plan for a lateral join under `CUBE` | The run failed | A statement runs again with fewer rewrites after an internal error. Disabling the rewrite for all would change every other plan |
| `$text COLLATE`, and a parameter in a struct | Refused | Bound with a sample |
| An unnamed item with `count(t.*)` and a parameter | Another column name | Fixed |
| An owner's filter overflows or fails on a row that a join or another term drops | The run fails | Kept, and counted as refused. Holding all arithmetic back would release more rows |

### Wrong guesses

- The first finding above showed only among the *refused* queries, which looked harmless. Read their reasons.
- Four reports of changed released bytes came from the harness: in process, a scan inherited a job's two threads.
- The optimizer was expected to give wrong rows. Its one disagreement was `max(x, n)` with `n` from a column, which
  takes `n` from an arbitrary row.

## The first 95,000 queries of the finished generator

Twenty-five differed. Six were faults of the product, and none of those gave a wrong row.

| Count | Cause | Outcome |
|---|---|---|
| 3 | DuckDB's `distinct_aggregate_rewrite` evaluates the argument of a DISTINCT aggregate that nothing reads. Its columns are not released, and `array_distance([NULL, ...])` fails | The statement runs as generated SQL, which omits the aggregate, or is refused. Releasing the columns would also work, but discloses what the result does not need |
| 2 | A group check of a DISTINCT inside a recursive term crashed the planner | It has no SQL form, so the check fails, as for any query that cannot be measured |
| 1 | The SQL that measures groups repeated a scalar subquery for each hidden column, at each nesting level: over 130 KB, and out of memory | One subquery returns a struct |

The other nineteen needed a better checker. No rule names a seed or a function.

| Count | Cause | Rule, and why it is sound |
|---|---|---|
| 7 | `1 day` and `24 hours` are equal, so either may sort first or represent a group. Permuting the input does not show it, because a window or a hash table imposes its own order | The results must be equal under SQL equality, which catches a split group. They must also be identical on input in which each value has one spelling, the unnormalized one, which catches a changed value |
| 3 | An expression fails on a row that the reference's plan happens to skip, by statistics or a join filter. The escrow ran the author's text | Pooled DuckDB must fail too with one optimizer disabled. Then the same SQL on the same rows has a failing plan |
| 2 | A saved step fails on rows or columns that the query does not read | The step alone must fail in the reference. The contract asks for all of it |
| 3 | Two windows broke ties between duplicate rows independently, or `fill` had tied keys. Permuting identical rows changes nothing, so only threads showed it | The generator writes at most one such window over rows that may repeat |
| 2 | The checker sorted floats by six digits, and paired 16777216.25 with 16777216 | All digits break ties. This looked like a FLOAT sum in a partial aggregate, and was not |
| 2 | An unnamed item contained an ASOF join, so the reference's range join gave it another name | Such items keep their alias |

### An owner's filter that fails on a row

This was 2 of the 95,000, and was accepted for any data error at an owner. Whether a row matters can depend on
other owners' rows, so an owner cannot know. No option is both exact and free:

| Option | Cost |
|---|---|
| Drop the rows on which the filter fails | Wrong rows, silently, where the query should fail or another branch of an OR holds |
| Release those rows, and let the escrow evaluate the term again | Rows and filter columns leave that the approved flow does not cover |
| Move only expressions that can never fail | Every filter with arithmetic above a join releases the whole table |

So the run still fails, with the reason. The checker now accepts that only if a term of the approved filter fails
on that owner's table in the reference. A failing partial aggregate or key filter is a difference. The distance
functions, `map` and `decimal_division` joined the functions that are not moved across a join.

### The refusals, read again

| Reason | Count | Finding |
|---|---|---|
| A table or column named like a table is not found | 37 | The planner had renamed the table, but not a row value of it, nor a qualifier that the right table of a SEMI JOIN shared. With an outer alias of that name, the query read the outer table. Both are refused with the remedy |
| A column must appear in GROUP BY | 16 | In `SELECT round(x, $n) ... GROUP BY round(x, $n)`, each use had its own marker. The last attempt to bind now uses one per parameter |
| A constant cannot be evaluated | 29 | Correct: it fails in DuckDB too once a row needs it |

## The next 100,800 queries

Eleven differed. Two showed defects of DuckDB 2.0.1 that gave wrong rows in the product too.

| Seeds | Cause | Outcome |
|---|---|---|
| 20642740 | `statistics_propagation` removes a `LIMIT` above an outer join or a correlated subquery whose other side it proves empty. `EXISTS` is planned as `count(*) = 1` over `LIMIT 1`, so it became false. The reference was wrong, and right with that optimizer disabled | An escrow, and the reference, disable that optimizer for a statement with `LIMIT` or `EXISTS`. The cost was not measured; Arrow inputs have no statistics |
| 20630786 | `lag(x ORDER BY k IGNORE NULLS)` over 0, NULL, 20, 30, NULL gives NULL, 0, 20, 30, NULL. The optimizer hides it only if it can drop the argument's order | Refused, with `lead` |
| 20443366, 20462199, 20572292 | An owner's partial aggregate had no verified SQL form, which the planner noticed after it had chosen the split | The aggregate is not split |
| 20564083, 20633045 | A task's partial sum exceeded `DECIMAL(38)`, although the total did not | Above 28 digits, tasks exchange the sum's 128-bit state, as DuckDB's threads do, and a DISTINCT sum is not split. |
| 20482949, 20601989 | No crash. Without the optimizer, the reference's window aggregate is too slow: `sum(DISTINCT x ORDER BY x) OVER ()` takes 0.3 s for 1,000 rows and 0.9 s for 2,000 | That mode is interrupted after 30 s and skipped. The product's result is still compared |
| 20542924 | No crash. Pooled DuckDB alone takes over 25 s for `sum(DISTINCT x)` over a frame with `EXCLUDE GROUP`, and the check runs it in every mode | A case's timeout now grows with the reference's own time. The results are equal |
| 20622971 | In `WHERE a AND b` above a NEAREST join, `b` overflows on rows that `a` excludes. The stages evaluate `b` first. Pooled DuckDB fails on `b` alone | See [below](#expressions-that-fail-on-a-row) |

### Wrong guesses

- The first query has a `row_number` with an `ORDER BY` argument, which was not the cause.
- The product answered that query correctly, and about 30 variants of it, because Arrow inputs have no statistics.
  A side with a constant column and its own `LIMIT` has them, and made the product wrong too.

## The third run

100,800 new queries on 2768a71: 98,986 compared, 1,748 refused, 62 undefined and 4 differing. None returned a wrong row.

| Seed | Cause | Outcome |
|---|---|---|
| 30410654 | `time_bucket(a.span, b.k)` became a filter of `a` through `a.k = b.k`, and failed on a row without a match | A derived filter passes the rows on which it fails. `time_bucket` with a variable width stays in the escrow: of 632 functions on boundary values, only its error escapes `TRY` |
| 30443260 | A task's running sum exceeded 128 bits. So does the reference's, in 7 of 8 row orders | The checker tries row orders for this error too |
| 30562320 | A constant that is false reached only the left table of a join. The right one's filter overflowed | A constant reaches both, as the first term. The checker had also let DuckDB optimize `count(x + y IS NOT NULL)` away |
| 30643976 | DuckDB's Parquet writer gives every NaN of a dictionary the sign of the first, which was a changed cell | The checker writes without dictionaries |

## Expressions that fail on a row

These were about 3 in 100,000 queries, too rare to find their kinds. A temporary variant of the generator put one
term that overflows for some values into every query, and kept those that the reference answers. Of 4,000 such queries,
8 differed by a failure, and 14 more passed as failures of an owner's filter. Many of those were filters that the planner
had derived, which pooled DuckDB never evaluates on that table. After the changes below, the counts were 2 and 7.

| Kind | Options | Choice |
|---|---|---|
| A derived filter | Deriving only total filters; `TRY`, which drops the row; passing the row | Passing it. The first releases a whole table where `k + 1 > 5` selected a few rows. The second returns a result without a row on which the query must fail. The escrow still evaluates the author's term, so no further column leaves. The flow's text changes, so a stored contract with such a filter is refused. None of the 41 reference analyses has one |
| `a AND b` on one table, where `a` has a lambda or a collation and stays in the escrow | Keeping `b` there too; passing the row | Passing it, which releases fewer rows |
| An owner's sum of decimals above 28 digits exceeds 38, and the total does not | No partial aggregate; two columns; the 128-bit state | The state. It discloses only the sum, and the flow's text is unchanged |
| A stage evaluates a term early, or an operand that DuckDB drops | Guarding each term with `CASE`; repeating the run as one job | Repeating it. The causes had nothing in common, and a guard keeps a range condition out of its join. Nearly every failure recurs, so only an input that fits a node's memory is released again |

A filter that the author wrote for one table can still fail on a row that pooled DuckDB skips, mostly because the
other side of its join is empty. Passing such rows would release the filter's columns for every filter with arithmetic.

The last two failures were in the author's own SQL at the escrow. Pooled DuckDB skips the row by statistics or by a join
filter, whichever is enabled, and the escrow's Arrow inputs have neither. The checker now also disables both.
One query had other rows: statistics turn `TRY((x + y) % 7 < 8)` into true, although the sum overflows. That is
`undefined` only if the product's rows equal the reference's without statistics.

## The fourth run

100,800 new queries on 58d8901, and one seed from a smaller run: 10 differed, and none returned a wrong row.

| Count | Cause | Outcome |
|---|---|---|
| 4 | DuckDB's `deliminator` evaluates a correlated subquery for all of its rows. Pooled, an empty outer side ended the join first. The escrow's smaller inputs got the other join order | A job with such a subquery that fails on a value runs once more without that rewrite. Disabling it always would slow every `EXISTS` |
| 2 | The 128-bit state above does not exist for `sum(x ORDER BY y)`. A new fault, which the amplified generator missed | An ordered sum keeps its decimal type |
| 2 | `date_part` is a `DOUBLE` if the binder folds its argument to NULL, and otherwise a `BIGINT`. Generated SQL has the contract's type, which holds for every parameter value | `undefined`, if DuckDB gives the product's result when it cannot fold the parameter |
| 1 | An ASOF join converts its keys for all rows, and the reference's range join does not | The checker also tries the ASOF join itself |
| 1 | The reference alone takes 37 s | The case's timeout had not yet grown with that |

## The fifth run

About 99,700 new queries on 002f28f: 4 differed, and none returned a wrong row.

| Seed | Cause | Outcome |
|---|---|---|
| 50540841 | DuckDB's `grouping_sets` rewrite evaluates an unused aggregate, on the NULLs of unreleased columns | The retry above disables it too. Generating the SQL, as for a DISTINCT aggregate, would refuse every such statement with `GROUPING` |
| 50603967 | DuckDB moves a comparison with a constant behind the other conjuncts, so an owner evaluated a term before its guard. The checker had just begun to report that | In a fragment, a `CASE` orders the terms that can fail. No reference analysis has one |
| 50441677 | The checker did not repeat a failed run that saves a step in stages as one job, which an escrow does | It does now |
| 50460989 | Without its optimizer, the reference ignored the interruption for 80 s | The case's timeout is extended then |

About 8,500 further amplified queries, some with a term that fails on NULL, had three differences. DuckDB evaluates the first
column of a materialized CTE that nothing reads, so a statement with an unused column that can fail now runs as generated SQL.
In the other two, the escrow ran the author's SQL in another join order, and reached a row that pooled DuckDB had dropped.
That is open. A retry in the written order would repeat every failing join, and make a cross product of `FROM a, b, c`.

## The sixth run

About 100,600 new queries on 44eca83: 2 differed, and neither was a fault of the product. In both, a `UNION` kept one of the
equal literals `to_days(30)` and `INTERVAL 1 MONTH`, and SQL allows either. The checker's second pass gave each interval
one spelling in the tables, but not in the query. It now does both, and still requires identical results.

## The seventh run

About 100,000 new queries on 8ea0f4e: 4 differed. Two showed defects of DuckDB 2.0.1 that the product shared.

| Seed | Cause | Status |
|---|---|---|
| 71010477 | A `SEMI JOIN` with two inequalities and a residual predicate, such as `a.id + b.id > 3`, runs as an IEJoin. That operator returns an arbitrary value for each NULL of its left input. The seed's 0 rows were right, because the optimizer applied `IS NOT NULL` before the join. With the column in the select list, the product returned -9223372036854775808 for NULL | Fixed, see below |
| 71034042 | The `avg` reads 1e308 twice and -inf once. It is NaN if the running sum overflows before it reaches -inf, and otherwise -inf. Without the optimizer, the reference gives NaN in 6 of 8 row orders | Both results are valid. The checker still reports the seed, because it tries row orders only with the optimizer |
| 70903718 | `top_n_window_elimination` rewrites a `NEAREST` join, or a filter on `row_number()`, and the result has 0.0 for -0.0. A NaN loses its sign too. The unoptimized reference is right, and the product is wrong | Open, see below |
| 70983328 | A cross join repeats the largest and the smallest `DECIMAL(38,10)` 28 times each. They belong to different owners, and the running sum exceeds 128 bits if it adds one twice before the other. The reference has both in one vector, so they cancel in each repetition | Open. The run fails and returns no row |

### The semi join

| Option | Cost |
|---|---|
| Disable a rewrite | It has no effect: the physical planner chooses the operator, also without the optimizer |
| Raise `nested_loop_join_threshold` for every statement with `SEMI` | Every range join in such a statement becomes quadratic |
| Raise it only if `EXPLAIN` shows a semi IEJoin with over two conditions (chosen) | One more planning pass for a statement with `SEMI`, and quadratic range joins in the affected statements. Neither was measured |

A third condition that is a plain comparison gave right results, but the plan lists it like a residual predicate, so it
gets the nested loop join too. `ANTI`, inner and left joins and `EXISTS` gave right results, with 60 and 5,000 left rows.

The checker had missed the defect wherever the product and both modes of the reference used that operator.
The reference now raises the threshold for every statement with `SEMI`.

### The sign of a zero

Disabling `top_n_window_elimination` preserves the sign. It stays enabled, because the values are equal in SQL, DuckDB's own
`first([x])` drops the sign too, and the rewrite saves CPU time. These are single measurements, with one thread and Arrow input:

| Query | With the rewrite | Without |
|---|---|---|
| The first row of each of 100,000 groups, of 3 million rows | 0.18 s | 0.66 s |
| The first three rows of each group | 0.77 s | 0.62 s |
| `NEAREST 2`, 1,000 by 10,000 rows | 0.41 s | 2.43 s |

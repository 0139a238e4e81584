# Reading DuckDB's plans

## Problem

`sum(amount) FILTER (channel = 'cash') OVER (ORDER BY id)` returned only NULL. DuckDB calls a window's
clause `filters`, and the converter looked for `filter_expr` with `dict.get`. The column was not
released, and column limits did not see its use. The check by rebinding could not notice, because it
compares two results of the same converter.

## Options

| Option | Verdict |
|---|---|
| Fix the key | Leaves every other key unchecked |
| Decode into typed structs that forbid unknown fields | Not built. It rewrites both converters, and does not show that a declared field is read |
| **A table of each kind's read, ignored and fixed fields, checked at each node** | Chosen. A node that differs makes the plan opaque, and a scan that differs is refused |

DuckDB writes every field, even an empty one, so one example of a kind shows them all. Tests compare
the table with the kind names in the library file and with the fields of real plans, and track that
each field listed as read is read. Converters index a field instead of calling `get`.

## What the audit found

Each read was compared with DuckDB 2.0.1's serialization source and with real plans.

| Construct | Effect in 0.3.0 |
|---|---|
| A window's `FILTER` | Wrong values, a missed use, and reuse of a step with another filter |
| Two expressions that differ only in a `BLOB` or `TIME` constant | All opaque values of a type were equal, so a filter crossed an unrelated equality and dropped rows |
| `USING KEY (k, max(secret) AS v)` | `secret` reached the result as `v` with the use `group` |
| A NaN that the binder folds | Written as `NAN`, which is not JSON, so planning crashed |
| `count(r.*)` | Binds to a table's row id, but to "any column is not NULL" for the subquery that replaces the table |

Two guesses were wrong. `struct_pack(c0)` cannot be confused with a generated name, since the plan
has named arguments. Different lambdas were never equal, since the call's bind data holds the body.

## ASOF joins

DuckDB 2.0.1, the newest release, loses unmatched right rows of an `ASOF RIGHT` or `FULL JOIN`, and
can wait forever. Its alternative operator, `debug_asof_iejoin`, needs a type with an infinity, so it
was not tried. Generated SQL numbers the right rows, finds each left row's match with an `ASOF LEFT` or
inner join, and joins the numbers again.

That form and the native inner, left, semi and anti joins agreed with nested loops in Python for four
comparisons, no key, `=` and `IS NOT DISTINCT FROM`, and four kinds of extra predicate. Inputs had 0 to
5,000 rows, in tables at one and four threads, and in Arrow at one.

A rewrite of the syntax would work in every statement, but the added column changes `*` and `#3`. So a
statement that has such a join, or `count(r.*)`, and no generated SQL is refused.

## Long statements

CPU seconds for one plan, in single runs on a busy machine. The later figures include the checks of
constants that a gateway runs.

| Statement | Before | After |
|---|---|---|
| `VALUES` of two columns, joined and grouped: 2,500 rows | 9.2 | 0.9 |
| The same with 10,000 rows | not run | 3.2 |
| `IN` with 10,000 literals | 2.3 | 2.9 |
| 2,500 aggregates | 14.5 | 5.6 |
| 10,000 conjuncts | 30 | refused in 0.6 |
| A `CASE` of 10,000 branches | 12 | refused in 0.9 |
| A chain of CTEs that each add to a filtered column | over 45 for 250 | 1.0 for 120; 480 are refused in 0.6 |

Each literal was verified by a bind of its own, and three times once a cache of 4,096 overflowed.
Operators still cost a bind each, so they have a limit. A higher threshold for Python's garbage
collector gained about a fifth at most, within the noise, and was left out.

# From SQL to flows

## The problem

Officers approve exact rows and columns, and every owner derives them again and [compares](approved-flows.md).
So the planner must know everything that a statement reads, release no more than that, return
the pooled result, and depend on neither the owner list nor parameter values.

A preliminary measurement ruled out the obvious approach: collecting columns from sqlglot's syntax
tree missed a sensitive column in 8 of 20 tricky queries (`SELECT t FROM t`, `COLUMNS(...)`, `#12`,
`ssn.upper()`). DuckDB's unoptimized bound plan resolved all 20.

## Options for the escrow's query

| Option | Verdict |
|---|---|
| Let DuckDB's optimizer push filters, and read them from the optimized plan | Not built. `EXPLAIN` drops scans of empty tables, and the planner's tables are all empty |
| Generate all SQL from the bound plan | Any expression that cannot be written back (a lambda, `COLLATE`) would make a valid query fail |
| Only substitute tables in the author's statement | Handles every query, but cannot express partial aggregates, group sizes or reuse of a plain join |
| **Both** | Chosen. The statement runs as written by default. Generated SQL serves the three optional rewrites, which are skipped when it is unavailable |

Each table reference becomes a subquery over its fragment that still has every declared column, with
NULL for those not released. The statement therefore binds as it did during planning, and `#3` or
`SELECT *` needs no special case.

## Decisions

**Generated text is verified by binding it.** A bound expression is written first without its
implicit casts, which reads well (`amount >= $minimum`), then with all of them. Text is used only
if DuckDB binds it to the same tree. No table of function spellings has to be right.

**Conjuncts carry markers through the binder.** To keep a filter-only column at its owner, the
filter must be removed from the statement, so a bound predicate has to be traced to its syntax.
Source positions fail: a bound column reference has none. Each conjunct is wrapped in
`coalesce(p, 'marker')` instead, and is removed only if every copy of the marker reached a scan.

**The plan is a DAG.** A CTE that is read twice is one node with two consumers. It receives the
predicates common to both, and the disjunction of the rest. DuckDB 2.0 represents correlated
subqueries as generated CTEs too; `delim_join_as_cte = false` gives the simpler join form.

## What went wrong

**String parameters as sentinel literals.** `booked_at >= $since` needs the string to adopt the
column's type, so the first version bound a marked literal in its place. The assumption was that an
unoptimized plan folds nothing. It does: the arguments of `DATE + INTERVAL` and `RANGE` offsets came
back as constants. A folded sentinel would have become a wrong filter without any error. Strings are
now real parameters. Where DuckDB insists on a value, as in `quantile(x, $q)`, it gets a marked
sample, and if the mark is missing from the plan, nothing is pushed down.

**TPC-H Q21's group size query exhausted memory.** The binder puts `WHERE` above the join of a
correlated subquery, and leaves it to the optimizer to move. Generated SQL materialized that join's
input: an unfiltered cross product of four tables. With the predicates moved below the join, it
takes 36 ms of CPU at scale factor 0.02.

**A constant filter was lost in reuse.** `WHERE version = 2` over `SELECT 1 AS version` reaches a
scan as a predicate without columns, and the matcher only carried over predicates that read a
replaced table. The query generator found it at seed 14.

## Partial aggregation

Arrow bytes released, for 4 synthetic banks with a mean of 50,000 transactions:

| Query | Rows | Partial aggregates |
|---|---|---|
| `count(*), sum(amount)` | 3,225,710 | 98 |
| Sum by channel | 4,904,591 | 661 |
| Sum by account | 4,851,068 | 324,917 |
| Sum by account and counterparty | 6,476,426 | 7,774,504 |
| `examples/fraud/card_testing.yaml`, two keys | 23,368 | 35,028 |
| `examples/fraud/inflow_bursts.yaml`, two keys | 800,118 | 839,428 |

The first guess allowed two keys, and all three such queries grew. The limit is now one key besides
`_owner` ([since raised](static-inference.md)). Statistics would decide better, but they are data, and a plan cannot depend on data.
`avg` and floating-point sums are not split, because the merged value could round differently.

[Planner versions](planner-versions.md) has the later gains in bytes and time.

## Cost

CPU time of one plan with cold caches, on a busy 32-core machine:

| Input | Time |
|---|---|
| The 14 fraud examples, 3 runs each | 14 to 47 ms; one run took 93 ms |
| TPC-H, one run each | 26 to 124 ms |
| A written-out union of 25 banks, and of 200 | 95 ms, 691 ms |
| An `IN` list of 5,000 literals | 1.5 s |
| A chain of 300 CTEs that each join and sort | 7.7 s; tracing a column's origin is quadratic in the depth |

## Evidence

`PLANNER_SEED_COUNT=1500 pytest tests/unit/planner` passes: each generated query, with and without
saved steps and reuse, returns the pooled result from its fragments alone. To check that the
generator can fail, six rules were removed in turn, and 300 seeds were run:

| Removed rule | Failing seeds |
|---|---|
| A shared CTE receives only common predicates | 17 |
| A left join is inner only under a NULL-rejecting filter | 5 |
| A saved step's filter must be implied | 5 |
| No filter passes `ROLLUP` | 4 |
| No filter is carried into `NOT IN` | 1 |
| No filter reaches the right side of `ASOF` | 0; the fixed queries catch it |

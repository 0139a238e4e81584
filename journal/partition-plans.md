# Partition plans

[Stages](stage-planner.md) have since replaced partition plans.

## Problem

[Partitioned joins](partitioned-joins.md) need a proof that a query can run as independent partial
jobs and one merge. The prototype had a hard-coded key and merge for one query. A wrong proof loses
matches without any error, and a wrong group size releases a group that is too small.

## Options

| Option | Verdict |
|---|---|
| Match a few shapes, such as one join under one aggregate | Not built. Each of outer joins, subqueries, windows and a third table would need another shape |
| Return one best plan | Dropped before it was built. Whether to hash both sides or to broadcast one depends on sizes, and a plan cannot depend on data |
| Store the partitioning in the contract | Not built. It changes no flow, and it would freeze the rules for every stored contract |
| **Search over requirements, and return every undominated plan** | Chosen. The escrow picks one by the sizes that it observes, and owners find it again by its digest |

## How it works

A relation's rows are *hashed* on a key, *split* in any way, or *broadcast*. Each operator has one
rule that turns a requirement on its output into alternative requirements on its inputs. A grouping
needs a hash on its keys. A join needs a hash on an equality, or a broadcast of a side whose unmatched
rows are not kept. The search starts at each relation that lies on every path to the fragments, either
as it is, under a partial aggregate, or under a partial `LIMIT`.

- **One key type.** Only equalities between equal types with exact equality count, after the binder's
  casts. So no key is a `DOUBLE` or has a collation. The plan names DuckDB's version.
- **The key is hashed twice.** With one hash and 2 or 4 partitions, all keys of a partition would agree
  in the low bits, which DuckDB's hash tables also use. This is a precaution and was not measured.
- **A key is evaluated under `TRY`**, because the query may drop a row before a cast fails on it.
- **Nothing nondeterministic is evaluated twice.** A broadcast side may contain no `LIMIT`, window,
  `ASOF` join or floating-point sum, since each partition could get other rows from it.
- **Row ids are local to a partition.** Distinct counts of them add up only if their fragment is not
  broadcast, and they never reach the merge. So group sizes equal those on one node.
- **Part of a composite key** sends each row of a self-join once, but may be a currency or a channel.
  Only a time of a day or finer counts as evenly spread. Any other part costs more than sending each
  row twice. This is a guess from types.

## Coverage

The plan that `choose_partition_plan` picks for five partitions, by the share of all staged bytes
that one partition receives if keys are even:

| Queries | 0.20 to 0.30 | 0.31 to 0.70 | Not partitioned |
|---|---|---|---|
| 14 fraud examples, without `reuse` | 10 | 1 | 3 |
| 22 TPC-H queries | 17 | 3 | 2 |

The three are the recursive trace, the three-way cycle, which joins on three keys, and
`unexplained_inflows`, whose owners aggregate. Deriving the plans of a TPC-H query took 21 to 116 ms of
CPU, including its ordinary plan.

With group sizes, four more fraud examples have no plan. Three need a distinct count of values, which
the partitions serve by grouping on those values, and a distinct count of rows, which then no longer
adds up. Sending the values as lists might work, but was not built. The fourth joins on two keys, so
it would have to count the rows of a broadcast fragment.

## Evidence

Every returned plan is run on three partitions and compared with pooled DuckDB, and its group size
with that of one node. 1,500 general queries and 700 join chains pass. Of the first 200 seeds, 110 and
148 have a plan.

The first tests used only the general generator. At 300 seeds they missed two of the rules below, and
a third that was removed in a weaker way. So the join chains and three fixed queries were added. With
200 seeds of each generator:

| Removed rule | Failing seeds | Failing fixed queries |
|---|---|---|
| The kept side of an outer join is not broadcast | 43 | 5 |
| `NOT IN` needs its whole right side | 2 | 3 |
| A group's keys determine the hash key | 28 | 0 |
| A key from a NULL-extended side is no hash key | 1 | 1 |
| Row ids of a broadcast fragment are not counted | 0 | 1 |
| Row ids do not reach the merge | 1 | 2 |
| Distinct counts are not added over further keys or grouping sets | 1 | 0 |
| A partition keeps `LIMIT + OFFSET` rows | 1 | 1 |

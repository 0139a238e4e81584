# Planner versions

[Flows as an upper bound](approved-flows.md) have since replaced versions. The rewrites of version 2 remain.

## Problem

Every approver derives a contract's plan again and requires equal bytes, and it does so again after
an upgrade. So any improvement of the planner would have made stored contracts unverifiable.

| Option | Verdict |
|---|---|
| Compare only the fragments, and let the escrow derive its SQL at run time | Not built. Most gains change the fragments too, and every escrow would plan every template |
| Accept a plan if it releases no more than the own one | Not built. It needs a second, much harder proof |
| **The contract names a planner version** | Chosen. The field is absent from stored contracts, which means version 1 |

A test pins a digest of 126 plans for each version. The digest of version 1 was computed by the code
before this change. Both codes also agree on 336 further requests. The price is that old behaviour
stays in the source: six conditions on the version, and the separate size query.

## What version 2 gains

The 14 fraud examples and 22 TPC-H queries were planned, and their fragments and escrow queries were
run in one process on one thread. Most fragments were already minimal. A list of 84 common predicates
then showed which ones stay in the escrow. Times are CPU milliseconds on a busy machine, and version 1
always ran first. Bytes are plain Arrow. Unless stated, there are 4 banks and 2 million payments.

| Change | Query | Version 1 | Version 2 |
|---|---|---|---|
| Flatten the `AND` of a `BETWEEN` | `amount BETWEEN 1 AND 3 AND channel = 'card' OR amount > 9000` | 65.3 MB | 0.13 MB |
| Rescan a shared CTE | `LARGE_JOIN`, escrow time | 422, 377, 420 | 322, 248, 219 |
| Aggregate a shared CTE at the owners | `unexplained_inflows` | 65.5 MB | 11.7 MB |
| | The same on 25 banks | 81.9 MB | 30.4 MB |
| | Its escrow time | 139, 163, 221 | 61, 61, 91 |
| | Its owners' time | 316, 291, 323 | 326, 385, 536 |
| Measure groups in the query's own pass | `LARGE_JOIN`, size query plus query | 793, 860, 773 | 327, 274, 223, with the rescan |
| | `watchlist_payments` | 52, 55, 53 | 17, 23, 20 |
| Count rows that cannot repeat by `count(*)` | `inflow_bursts` with group sizes, one run | 212 | 136 |

- **`BETWEEN` inside `OR` released the whole table**, with the filter's columns. The contract said so,
  but nobody would expect it. `BETWEEN` becomes a nested `AND`, which the parser flattens, so no text
  passed the check by binding. TPC-H Q19 showed it, by having no partition plan.
- **DuckDB copies a CTE that is read twice** if it scans Arrow from Python. The query is now generated
  with one scan per reader. On 8,000 payments that changed the time of three such examples by -0.3 to
  +2.5 ms. Eleven other self-joins and subqueries over one CTE, on 800,000 payments, took 0.57 to
  1.21 times as long as before, in one run each.
- **Partial aggregates of a shared CTE** move work to the owners, so they save bytes and no CPU.
- **A CTE of one row of constants**, a common way to name thresholds, no longer blocks a filter.
- **Ties.** A separate size query could break ties under `LIMIT` differently from the result, so
  version 1 gives tied rows their smallest size. One pass measures the very rows that it returns.
- **Comparisons of intervals** had no verified text, because DuckDB wraps each operand in
  `normalized_interval` and would wrap it again. So `b.at - a.at < INTERVAL 1 DAY` kept a join from
  being partitioned and made every group size 1. [Differential testing](differential-testing.md)
  found it. The wrapper is now omitted from the text and restored for the check by binding.
- **`= ANY($list)`** in a filter reaches the owners as `contains`. On 2 million rows with 20,000
  items that took 57 ms of CPU, against 23 ms for the join.
- **An output without verified text**, such as `count(DISTINCT (a, b))`, cannot be measured in one
  pass. At first such a query got size 1, although version 1 served it. It now keeps the separate
  size query.

## Tried or considered, and left out

| Idea | Why not |
|---|---|
| Merge adjacent projections in generated SQL | The text shrank by 5 to 14%, and the time did not measurably change |
| Faster tree walks and memoized types, for cold planning | About 3% in six side-by-side runs. Of 33 ms per template, 22 are 29 DuckDB statements, of which 9 verify generated text |
| Partial aggregates on several keys | TPC-H Q1 at scale factor 0.2 releases 88 MB for four groups. But without statistics, two flags look like two account numbers, which [grow](planner.md#partial-aggregation) |
| Partial averages | The last digit could differ from that of pooled DuckDB. Partitioned runs accept that |
| Push down row values | They have no verified text |
| Keep the column of `= ANY($list)` at the owner | A conjunct with a subquery is not marked in the statement, so the escrow evaluates it again |

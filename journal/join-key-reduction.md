# Join-key reduction

## Problem

The planner pushes filters to the owners, but a join can be selective with no filter on its large
side. "Payments to watchlisted accounts" releases four columns of every payment in order to keep
0.5% of them. If the escrow sent the small side's keys to the owners first, they could drop the rest.

## Method

The prototype: `python -m bench.alternatives.join_key_reduction`, at commit 90c60ce.
The product's planner, sender,
receiver and compute workers run over TLS, without consent, on 25 Zipf-sized owners with 25 million
payments. Every result is compared with pooled DuckDB.

With reduction, the escrow stages the small fragment and encodes its distinct keys in a sandboxed
job. It then pulls the large fragment with the keys as a bound parameter of an added predicate. The
encodings are the exact list and a blocked Bloom filter of 12.8 bits per key. Both travel as decimal
text, about 1.5 and 2.5 times their binary size.

The variants alternate after a warm-up, on 8 cores of a shared machine with a load average of 31 to
37. Times are the median and range of five runs on loopback, and of three with all traffic limited
to 1 Gbit/s. The limited link has no delay, and the sender does not compress on loopback.

## Results

Payments to watchlisted accounts, with 6,521 keys:

| | Released MB | Keys sent, MB | Seconds | CPU seconds | Seconds at 1 Gbit/s |
|---|---|---|---|---|---|
| No reduction | 807 | 0 | 1.19 (1.14 to 1.41) | 5.3 | 6.82 (6.79 to 6.87) |
| Exact keys | 4.1 | 2.0 | 0.38 (0.28 to 0.45) | 1.5 | 0.40 (0.31 to 0.44) |
| Bloom filter | 11.5 | 0.7 | 0.54 (0.51 to 0.64) | 2.3 | 0.74 (0.61 to 0.80) |

Large payments to high-risk accounts (`SELECTIVE_JOIN`), which filters both sides, with 46,313 keys:

| | Released MB | Keys sent, MB | Seconds | CPU seconds | Seconds at 1 Gbit/s |
|---|---|---|---|---|---|
| No reduction | 5.7 | 0 | 0.25 (0.23 to 0.35) | 1.2 | 0.27 (0.22 to 0.27) |
| Exact keys | 1.5 | 14.3 | 0.43 (0.42 to 0.44) | 2.1 | 0.43 (0.42 to 0.45) |
| Bloom filter | 1.5 | 4.7 | 0.75 (0.67 to 0.82) | 3.5 | 0.68 (0.61 to 1.00) |

Without a filter on the large side, exact keys release 195 times fewer bytes and are 3 times faster,
or 17 times on the limited link. Compression would narrow that. With a filter they are 1.7 times
slower: the pulls run in series, and the keys, sent 25 times, outweigh the rows that they save.

The Bloom filter sends a third of the key bytes, but was slower than exact keys every time. Here it
is an SQL expression that competes with DuckDB's native hash join; a native filter might do better.

## What the keys disclose

Without reduction an owner learns nothing about another owner's rows. With it, **every owner receives
every other bank's watchlist**, or its high-risk accounts. Account ids can be enumerated, so the
program tests all 1,255,477 of them against what an owner receives:

| Key set | True keys | Matched by the Bloom filter | Share of matches that are true |
|---|---|---|---|
| Watchlist | 6,521 | 18,530 | 35%, against 0.5% by chance |
| High-risk accounts | 46,313 | 57,999 | 80%, against 3.7% by chance |

A Bloom filter is therefore no protection. It never misses a key, and an owner that keeps the
filters of several runs can intersect them. Hashing the keys does not help, because the owner must be
able to hash its own values. In the other direction reduction improves privacy: the escrow sees 0.5%
of the payments.

## Verdict

**Exact keys are in the product, as a flow that the contract declares** in `share_join_keys`. They
win clearly on unfiltered large sides, but they move data from the escrow, which every owner has
chosen to trust, to all the other owners, and no revocation can take that back. So reduction is never
automatic, and `explain` does not suggest it: without sizes it cannot tell the two cases above apart.
The Bloom filter stays in `bench/alternatives`. [Join-key releases](join-key-releases.md) covers the
protocol.

The same command with the product's planner, key job and sender, five runs at a load average of 43 to
45:

| Query | Variant | Released MB | Keys sent, MB | Seconds | CPU seconds |
|---|---|---|---|---|---|
| Watchlist | No reduction | 810 | 0 | 0.93 (0.83 to 0.97) | 3.4 |
| | Exact keys | 4.2 | 2.2 | 0.32 (0.29 to 0.35) | 1.3 |
| | Bloom filter | 11.6 | 0.7 | 0.47 (0.43 to 0.59) | 2.0 |
| Filtered | No reduction | 5.7 | 0 | 0.16 (0.14 to 0.32) | 0.4 |
| | Exact keys | 1.5 | 15.4 | 0.32 (0.30 to 0.35) | 1.5 |
| | Bloom filter | 1.5 | 4.7 | 0.50 (0.47 to 0.63) | 2.4 |

## The declared flow

- **The analyst names the column**, not just the feature. An inner join can be reduced in either
  direction, and only the analyst knows which side is short and may be disclosed.
- **The approved fragment stays whole.** Keys can only narrow it, so too many keys, or an approver's
  `min_group_size`, fall back to an approved release with the same result.
- **No chains and no saved steps.** Keys always come from a whole fragment, and nothing reduced
  outlives the run, so reuse needs no new lineage.
- **Nothing that exists approves it.** A rule needs `allow_join_keys`, the template hash covers the
  declaration, and the column gets the use `output`. A node without the feature would ignore the new
  fields and show its officer no key flow, so these contracts have format version 2, which it refuses.

The proof has two passes over the bound plan. Facts flow up: "this column is NULL or occurs in that
fragment's column", and "is not NULL". Where a filter or an inner or semi join drops the other rows
anyway, they flow down again as permissions. A fragment is reduced if every read of it gets both.
Adding marker predicates to the filter pushdown would have been shorter, but the pushdown loses a
fact at a projection, as in `EXISTS`. That was concluded by reading, and not built.

700 seeds of each of two query generators return the pooled result from reduced fragments. With 200
seeds of each:

| Removed rule | Failing seeds | Failing fixed queries |
|---|---|---|
| Only inner and semi joins drop unmatched rows | 4 | 4 |
| NULL keys must be proved irrelevant | 1 | 1 |
| Every read of the fragment must allow it | 8 | 1 |
| No permission passes a `LIMIT`, or a window on other keys | 5 | 2 |

## Outer joins, expressions and traces

The proof is now part of [static inference](static-inference.md), which also lifted three limits: a preserved side can
reduce the other, a key can be an expression, and a reduced fragment can be a source. `explain` now suggests the term
where the source names values, since the SQL then shows which side is short.

| Option for traces | Verdict |
|---|---|
| Send every new value of the column in the released rows | Not built. It needs the hop limit as a number, which may be a parameter, and sends the keys of payments that the query drops |
| **Evaluate the recursion on the rows so far, and send its new keys** | Chosen. The recursion's own filter ends the trace. Owners also learn each key's hop, which the summary states |

An expression has one flow for each column that it reads, so a policy that names a column still sees it.

`python -m bench.reference local --passes each --scale 0.01 --banks 10`, one run each with `--contract-fields`, with the
same owners and parameters on both sides. Every result equalled pooled DuckDB's. The bytes are those that owners released.

| Analysis | Shape | MB without | MB with |
|---|---|---|---|
| `trace_funds` | Recursion, three hops | 3.41 | 0.027 |
| `unknown_payees` | Left join | 0.73 | 0.015 |
| `name_screening` | `lower(customer_name)` | 0.59 | 0.014 |
| `account_counterparties` | Inner join | 5.64 | 0.006 |
| `watchlist_payments` | Inner join | 2.65 | 0.007 |
| `mule_fan_in` | Inner join, both sides filtered | 0.50 | 0.29 |

Each hop scans the table again and costs a round trip: the trace took 0.93 s instead of 0.66 s on loopback. Among 1,998
generated joins, 281 plans with a trace, 115 with an expression and 1,253 with a column all equalled pooled DuckDB.

# Join-key reduction

## Problem

The planner pushes filters to the owners, but a join can be selective with no filter on its large
side. "Payments to watchlisted accounts" releases four columns of every payment in order to keep
0.5% of them. If the escrow sent the small side's keys to the owners first, they could drop the rest.

## Method

`python -m bench.alternatives.join_key_reduction`, at commit 90c60ce. The product's planner, sender,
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

**Reduction is not in the product.** It wins clearly on unfiltered large sides, but it moves data
from the escrow, which every owner has chosen to trust, to all the other owners, and no revocation
can take that back. It must never be an automatic optimization. Today a requester that already knows
the keys can write `key IN $keys`. The planner pushes that to the owners, and every approver sees the
list in the contract.

Adding it safely, with exact keys only, would take:

1. **A declared flow.** The contract names the key column, its row filter and the receiving owners.
   The planner derives it only for inner and semi joins on equal types, and only if no other part of
   the query reads the reduced fragment. Each approver derives it again.
2. **Policy.** A key column counts as output to those members, so column limits apply, and a minimum
   group size forbids it. Existing rules must not approve it, and the officer's summary must name it.
3. **A logged release.** The escrow appends a release record for the keys under the complete permit
   set, guarded by fences. Closing an execution permit without its holder must stop that stream too.
4. **Limits.** Cap the key count, fall back to the whole fragment above the cap, and send keys in
   binary. The receiving owner treats them as untrusted values. They can only narrow its release.
5. **Lineage.** A reduced fragment depends on other owners' snapshots. It and the steps saved from it
   must not be reused as if they held all approved rows.
6. **Checks.** The simulator and the fault run must treat the keys as data that a revocation stops.

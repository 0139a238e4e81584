# Rewrites for the escrow's CPU time

## Problem

Alone on the testbed, `shared_devices` computed for 2 s, and `trace_funds` and `distinct_payers` for up to 13 s. The guess was that decoding
and validation dominate. They do only for lookups: elsewhere they are 2 to 17% of a job, and the rest is DuckDB's hash tables.

The inputs are those of [row-order.md](row-order.md), staged as encoded segments. Figures are CPU seconds of one job with two threads, in three
alternated runs at a load average of about 110. They omit receiving and decrypting.

| Analysis | Before | Of that, decoding | After | By |
|---|---|---|---|---|
| `account_counterparties` | 0.59 to 0.66 | 0.46 | 0.18 to 0.21 | Skipped segments |
| `shared_devices` | 5.1 to 5.8 | 0.1 | 1.0 | Group filter, plain DISTINCT |
| `trace_funds` | 2.8 to 3.0 | 0.5 | 1.1 to 1.2 | Materialized fragment |
| `distinct_payers` | 17.6 to 20.4 | 0.3 | 15.7 to 16.6 | Plain DISTINCT |
| `active_payers` | 4.7 to 5.6 | 0.1 | 3.3 to 3.7 | Plain DISTINCT |
| `payee_risk` | 4.7 to 5.7 | 0.6 | 4.0 to 4.4 | Sorted rows |
| `amount_profile` | 4.3 | 0.5 | 3.4 to 4.0 | Sorted rows |
| `inflow_bursts` | 10.3 to 12.2 | 0.5 | 11.2 to 11.6 | |
| `watchlist_payments` | 0.23 to 0.28 | 0.14 | 0.30 to 0.33 | Slower: sorted keys are sums of differences |

## DISTINCT aggregates

DuckDB 2.0.1 rewrites several DISTINCT aggregates into one aggregation each, and joins them. With six threads, its plain operator took 10.3 to 11.8 s
instead of 13.4 to 15.1 for `distinct_payers`, and 3.1 to 3.4 instead of 4.6 to 4.9 for `shared_devices`. Its peak was 2.7 GB instead of 2.0 under a limit of 3 GiB, and it
finished under 600 MiB. One run with four threads and 2 GiB was slower, at 15.6 against 13.4 s. Workers disable the rewrite.

`HAVING count(DISTINCT x) >= n` implies `count(*) >= n`. Of 4.2 million devices, 1,136 passed. A semi join with the groups that have enough rows took that job from
4.6 to 1.0 s. If every group passes, the extra pass is wasted, and costs most of that second. `list_unique(list(x))` took 3.5 s there, and 35 s for `distinct_payers`.

## Recursion

DuckDB builds the hash table from the side that does not change, in order to keep it. For an Arrow stream it builds it again in every iteration.

| Three hops over 9.6 million rows | CPU seconds |
|---|--:|
| As it was | 4.6 |
| **The fragment as a materialized CTE** | 1.8 |
| A mark join with the working table before the join | 1.1 |
| Building from the working table, by disabling the choice of sides | 0.8 |

The last two decode the fragment in every iteration, so they lose from about seven hops on, and the plan does not know the depth.

## Lookups

DuckDB passes no join filter to an Arrow stream. If a fragment's rows matter only where they match a few keys of another, the worker
reads the key column first, and omits the segments without a match. Hashing every key took 0.15 s of the remaining 0.28, so integer keys are first
compared with each segment's bounds. With hundreds of keys every segment has a match, and the pass is not tried. Smaller text blocks would
help then, but compress worse, and the link takes longer than the decoding.

Decoding during the transfer was not built. A job would hold a worker and its memory while it waits for owners.

## A wrong measurement

A lookup that released 20 kB showed 1.1 s of `compute`. The key check's job entered that phase, and nothing left it, so the second round
of transfer counted as computation. Part of that round was [a hash table on the wrong side](local-joins.md#the-build-side).

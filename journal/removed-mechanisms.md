# Mechanisms that no longer pay

## Problem

Six mechanisms were built for tiny analyses, where [each gained 1 to 12%](ablations.md). Each is one more
thing to check in the protocol. One should stay only if it gains 3% on the [reference workload](full-size-workload.md),
or if a tiny analysis or a hot owner would be over 10% slower without it.

## Method

The machine had 32 cores and a load average of 26 to 49 from other work. Identical code took 190 to 405 ms
for a tiny analysis, so wall times could not resolve 3%. An instrumented copy of `cb0e1ef` counted each
mechanism's uses instead. For the MACs and the filter, it also did the work that they avoid, and took its thread CPU time.

Each column is **one run** of `python -m bench.reference local --scale 0.01 --wave 60 --fault-share 0` on
loopback, with all results checked. Counters were sampled once a second, and the steady column includes the end of the warm-up.

## Measured, per analysis

| | Wave, 10 banks of 5 nodes | Steady, 10 of 5 | Wave, 40 banks of 1 node |
|---|--:|--:|--:|
| CPU ms of nodes and workers | 1,095 | 1,247 | 1,328 |
| Calls with an asynchronous handler | 62 | 71 | 73 |
| [MACs](permit-macs.md): signature checks replaced | 60 | 54 | 306 |
| CPU ms saved, less the MACs' own cost | 3.3 | 3.5 | 20 |
| [Digest filter](ledger-cpu.md): lookups avoided | 557 | 563 | 245 |
| CPU ms saved, ignoring the filter's own cost | 15 | 15 | 9 |
| Permit requests that carried returns, each saving at most one call | 1.1 | 0.8 | 2.7 |
| Batches that `sync_if_idle` synced in their handler, each saving one future | 54 | 88 | 0 |
| [Early fetches](delegated-approval.md#the-first-fetch), as a share of all | 75% | 79% | 100% |
| Their overlap of permits and commit, in ms per fetch | 50 | 10 | 30 |
| Share of runs that [delegation](delegated-approval.md) completed | 98% | 95% | 98% |

## Derived for the full size

No mechanism was removed on 40 hosts. With all of them, a wave of 300 there took about 5,000 CPU seconds, or 17 s per
analysis. Its small p50 was 19 s, and a steady small analysis took 1 to 3 s. A round trip between banks takes 30 ms.

| Mechanism | Assumption | Derived gain | Decision |
|---|---|---|---|
| MACs | 20 ms; ten times that if stripes and stages multiply the streams | 0.1 to 1.2% of CPU | Removed |
| Digest filter | 30 ms, since 40 banks issue twice the permits of 10 | 0.2% of CPU | Removed |
| Returns inside permit requests | 3 calls of under 1 ms, off the critical path | Under 0.1% of CPU | Removed |
| `sync_if_idle` | Under 1% of the ledger's CPU, as in [ablations.md](ablations.md) | Under 0.1% of CPU | Removed |
| Early fetch | From the 10 ms above to two round trips | 0.3 to 6% of a steady small analysis; under 0.4% in a wave | Kept |
| Delegation | 45 ms, as measured earlier with a 30 ms round trip | 1.5 to 4.5% of a steady small analysis; 0.2% in a wave | Kept |

## What a tiny analysis pays

Measured with `python -m bench fixed-cost --banks 27`, in runs of 30 or 40 analyses. The nodes' CPU time
drifted with the load, and so did that of the scanners, which no mechanism affects. Their ratio is therefore compared.

| Removed | Node CPU ms | Over the scanners' | Change from the median | Time that it [saved on an idle machine](ablations.md) |
|---|---|---|--:|--:|
| Nothing, 7 runs | 880 to 1,058 | 2.08 to 2.20 | | |
| MACs | 1,090 | 2.34 | +12% | 3% |
| Digest filter | 1,131 | 2.29 | +9% | Not timed |
| `sync_if_idle` | 1,006 | 2.15 | Within the noise | Not timed |
| Returns | 942 | 2.05 | Within the noise | 1% |
| Early fetch | 914 | 2.08 | Within the noise | 6% |
| All five, 3 runs | 1,009, 1,066, 1,075 | 2.40, 2.43, 2.35 | +14% | |
| Delegation | 1,099 | 2.29 | +9% | 12% |

Nodes use 60% of such an analysis's CPU, so the five together cost about 9% of it. Their effect on its
time was **not measured**. The last column suggests over 10% for all five, and about 5% without the early fetch.
So the early fetch stays, although its removal was written and passed the simulator. Delegation exceeds 10% by itself.

## What a hot owner pays

Measured with the approval phase of `python -m bench hot-owner --banks 3`: three alternating runs, each with two samples of 5,000 approvals.

| | Approvals a second | Median | Owner's CPU ms | Median |
|---|---|--:|---|--:|
| With all five | 676 to 949 | 794 | 3.51 to 4.32 | 3.74 |
| Without them | 647 to 925 | 870 | 3.42 to 4.23 | 3.83 |

The difference is within the noise. The owner had at most 11,000 contracts. The filter may save more on a ledger that exceeds the page cache.

## Side effects

- An approver and an escrow together can no longer make an owner store a permit with an invalid signature.
- No stored format changed: MACs and returns were only in messages, and the filter only in memory.
- The simulator then missed the mutation `holder_answers_before_streams_are_reset`. Its scenario had first detected it at
  seed 287 of 400, and the removals changed the timing. A first replacement, which delayed the fences, detected it at none of 40 seeds.
  `revoke_through_holder` slows the workers once the revocation starts, and detects it at 7 of 15.

## Written once

Six modules shared a running task by key, and now use `runtime.task_index.TaskIndex`. The plan memo
had its own LRU, and now uses `runtime.cache.LruCache`. Catalog requests, heartbeats and broadcast pulls also keep finished
tasks, each by its own rule, so they stay apart. `model.tasks` has not moved, because the client imports it too.

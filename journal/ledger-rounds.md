# The ledger's rounds and lookups per analysis

## Problem

In 0.5.0, a small analysis of 14 owners sent 240 ledger batches, and its node processes used 0.63 of its 1.07 CPU-seconds. Counters
in every node of 8 banks of 5 nodes showed what one tiny aggregate over all 8 paid:

| Per analysis | Count | Cause |
|---|--:|---|
| Rounds at each owner | 5 | A read, the decision with the permit, [an append of that decision](bugs/export_omits_reported_rejection.md), the release and the delivery permit |
| SQLite statements | 1,828 | Guards and new records look up absent keys. Each batch of them compared two copies of the index, and checked its neighbours |
| Rounds at each approver for one status of a finished run | 3 | Decisions, then guard keys, then the policy |
| Rounds for readiness checks, in a saturated wave of 14 banks | 28 | Waiting clients check their nodes, and each check started one |

A timer on the processes' CPU clock put 28% of the nodes' time in the ledger's storage (lookups 10%, the redo log's write 6%), 10% in the
rest of the ledger, and 25% in the transport.

## Roofline

Fourteen owners with four rounds each, and about 15 rounds at the requester and the escrow, need about 140 batches, 160 syncs and 300
signature operations. At [0.16 ms for a process that wakes for a call, 87 µs a signature](roofline.md), and a measured 0.17 ms of CPU
time per sync, that is about 75 ms. The node processes, which also supervise streams and workers, remain six to seven times above it.

## Changes

CPU ms of the node processes per analysis, on those 8 banks and four cores of a shared machine. Each row adds one change to the one
above. The four versions ran in turn, three times, with 120 analyses per figure, listed in descending order. **Other load moved a figure by up to 25%,** so only
the counts, the filter's gain under concurrency and the total are established.

| Version | One at a time | 16 at a time | Count per analysis |
|---|---|---|---|
| `9fd9b71` | 350, 310, 297 | 361, 348, 338 | |
| Queries find decisions by their votes | 321, 318, 274 | 375, 367, 359 | 8 synced rounds fewer |
| Bloom filter of keys, and a cache of 64 records | 281, 281, 264 | 315, 296, 292 | 39 statements instead of 1,828 |
| Listeners by first character; routine witnesses once per loop iteration | 311, 250, 236 | 315, 298, 297 | |

The first and last version also ran `python -m bench.reference measure small-cost` alternately on those cores, with every result checked:

| Per analysis of 14 owners, with parameters | `9fd9b71` | With the three changes |
|---|---|---|
| Ledger batches | 240, 241, 246 | 206, 208, 210 |
| CPU ms of the node processes | 626, 631, 667 | 507, 459, 502 |
| CPU ms with the workers | 1,070, 1,070, 1,150 | 965, 873, 919 |

Two later changes were only counted. A status costs each approver one round instead of three, because it predicts the guard keys from
the local decisions. A node probes its majority at most every 2 s, so it can report `no_quorum` that much later.
`tests/simulation/alliance/test_ledger_cost.py`, `tests/simulation/ledger/test_health.py` and `tests/unit/ledger/test_lookups.py` guard the counts.

**Votes.** The append made sure that no majority read misses a decision that was reported. A majority has voted for a chosen record, and
a replica drops a vote only in the step that stores the record. So every query hears of one or the other. For a vote, its coordinator
runs a classic round without a value of its own, and writes the result back. Readers thus pay only while a record is in transit. This
covers only keys under `decision/`: for a revocation or a policy, the many readers would compete with the proposer. The ledger's
simulator now requires every read, `read_last` and listing to find each decided key, and detects the mutation `query_ignores_votes`.
In the table, its three concurrent runs cost 2 to 8% more, so it was measured again at `44b50b1`, against a copy with the append
restored, in changing order. One at a time took 251, 235 and 217 ms against 266, 277 and 250. With 16 at a time, six passes took 241 to
271 ms (mean 262) against 254 to 321 (mean 285).

**The filter** was [once removed](removed-mechanisms.md), before the index got its copy and its checks. It is loaded from both copies, 256
keys at each lookup that reaches SQLite, and excludes nothing until it is complete, or ever if they differ. A full one is loaded again
at a larger size. At 500,000 keys it takes 4 MB, and 3 s of CPU time over 3,900 lookups. An absent key then takes 2 µs instead of 41.
The mutations `key_filter_omits_stored_keys` and `key_filter_omits_new_keys` are detected.

**A stall that the new queries exposed.** Two of 1,500 schedules were not idle after a minute. A proposer waits five of its own rounds
for a competitor, so a round that a lost message had stalled caused a wait of 15 s in vain. The limit now starts at 1 s and doubles.

## What failed, or was rejected

| Idea | Outcome |
|---|---|
| One node per holder sweeps its permits, in one call | 26.7 probes per analysis against 27.3, in one `final-jobs` wave each, which took 69 and 56 s. Not kept |
| Voters check a guard, instead of the read before a decision | A classic round that hears only one lagging voter must adopt its stale pin, so a run could miss an acknowledged load. Not built |
| `O_DIRECT` for the redo log | 133 and 143 µs of CPU time per sync against 171 and 267, which is 2 to 3% of a node's time. It needs a fallback for some file systems. Not built |
| Send copies less often than once a second | They are a quarter of a saturated wave's batches. But a vote counts as abandoned after 3 s, and the spare replicas would lag longer. Not built |

## What remains

An owner needs one read and three synced writes, and one more for each further stream. In a saturated wave, the ledger's own code has 19%
of the nodes' CPU time and the consent code 5%. No function of theirs exceeds 2%, apart from the redo log's write at 3%. The transport has 33%,
and over half of its calls are ledger batches. Copies, sweeps and pings grow with a wave's duration, and not with its work.

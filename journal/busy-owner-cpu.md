# CPU time of a busy owner's nodes

## Problem

At a sustained peak on 40 hosts, the five event loops of the largest bank were saturated by 125 streams a second. A py-spy profile of these
nodes, without the listings of open permits that have since moved to memory, had:

| Share of the samples | Work |
|--:|---|
| 12% | Checkpoints, on their thread |
| 9.4% | Verifying outputs of the scan cache, on threads |
| 9.3% | Key lookups that missed the ledger's caches |
| 5.5% | Authenticating permit sets |
| 3.6% | Listing the log for anti-entropy, although no fault was injected |

A local alliance of 6 banks on 5 cores did not reproduce this. It delivered one analysis a second, and its samples were in syncs and socket calls.
The ledger's changes were therefore measured on five replicas in the simulator, with real SQLite and checkpoints at 1 MiB: 11 runs a second, a fifth of them
with nine rounds of five streams, 120 streams a second in all, for 60 simulated seconds after 30. CPU time includes the simulator and the checkpoints.
Each pair ran at the same time on a shared machine. **None of these changes was measured by itself on 40 hosts.**

## Changes

| Change | Before | After | Count per 7,200 streams |
|---|---|---|---|
| Fingerprints of lost conflicts last 45 s | 4.34, 5.70, 5.89 ms per stream | 3.87, 5.29, 5.44 | 338 listed pages, then none |
| Caches of 8,192 keys and 1,024 records, instead of 1,024 and 64 | 5.89, 4.55, 5.23 | 5.18, 4.19, 4.43 | 153,000 reading statements, then 24,000 |
| Both | 5.70, 5.89 | 4.51, 4.67 | 941,000 rows read, then 140,000 |
| A cached output is verified at most once a minute | 17.4, 17.8, 22.8 ms per stream | 7.2, 7.5, 7.1 | |

The last row is the CPU time of one process with an owner's and an escrow's engine, without their workers, for a stream of 24 MB that is all cache hits.
Its gain on 40 hosts depends on how often an output is read within a minute, which was not recorded.

**Lost conflicts.** Each stream appends its attempt's permit set with a new time, and the earliest record wins. When an attempt's first streams start on several nodes,
a losing record stays in some logs. The other replicas remembered only 1,024 losers, for less than the 15 s between notifications. One unknown fingerprint
then made a peer list the rest of the period. The simulation showed this only once the streams started at different times.

**Caches.** They had been [reduced for idle memory](idle-memory.md), and 1,024 keys last only seconds under this load. The values are still limited to
4 MiB, and all is still freed after 20 s without a write. A busy node holds an estimated 3 MB more of keys. Idle memory was not measured again.

**Verification.** The sender verifies each segment that it reads, so no damaged byte leaves. The node's check only spares a stream its failure, and reads
cold pages off the sender's loop. For a time it ran at an output's first reuse, and then once a minute. Damage within that minute failed the streams that read the output,
so that change [was undone](bugs/damaged_cache_repeats_releases.md).

## Not kept, or not tried

| Option | Result |
|---|---|
| Append the stored permit set again instead of a new one | 3.88 against 4.34 ms, by avoiding the same listings. The fingerprints' fix covers every kind of record, and leaves the release log alone |
| 4,096 keys and 512 records | 4.69 against 4.51 ms, and 44,000 statements against 23,000 |
| 16,384 keys | 16,000 statements, for twice the memory |
| Cache decoded permit sets | Not built. Decoding had 0.2% of the samples. The rest is signatures that the existing cache lacked; whether they were new or evicted is unknown |
| Cheaper checkpoints | Not tried. Most of their time is in SQLite, whose indexes are a stored format |
| Descriptors for the sender | Already one per file and batch |
| Garbage collection, polling of `/proc` | Not measured. The node already freezes its start-up heap, and has a threshold of 20,000 |

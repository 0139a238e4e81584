# Appends and revocations under load

## Problem

With 300 analyses in flight on 40 hosts, a one-row append at the largest bank took up to 27 s, and a revocation's p99 was 5.4 s.
The targets are 2 s and 1 s. That pass was not traced, and **no local run reproduced these times**, so the causes below are candidates.

## Trace

Five real nodes ran in network namespaces 50 ms apart, with a wrapper that timed each ledger operation, file operation and worker call of a request.

| Sequential exchanges within the member | Before | Now | What remains |
|---|--:|--:|---|
| Listing, with which a client starts a load | 1 | 1 | |
| Upload | 7 | 6 | Read and decide the catalog version; record the part; check for a purge; store the file; record the blob |
| Load | 15 | 7 | Read the catalog; check the parts; store the manifest; decide the request; commit its intent; decide and publish the version |
| A merge, in about every eighth append | 5 | 5 | |
| Revocation of a contract, with its token's read | 12 | 10 | Token; scope; request; intent; decision; audit record; open permits; witness (2) beside the closing; acknowledgment |

Of an append's 14, nine store new data and sync it. An expired token lease adds one exchange every 2 s, and a late fast voter adds two to a decision.
The counts before are from the code, and agree with the 1.40 s that an idle append took. Event-loop iterations were not counted.

| Shared with analyses | Finding | Change |
|---|---|---|
| The interpreter's lock | The listing made one `stat` per indexed part and column, in a thread. For 300 parts of 12 columns it took 0.03 s beside an idle event loop, and **16 s and 6 s** beside synthetic loops that never sleep, with iterations of 0.3 and 2 ms | Sizes are kept in memory. A build or a sweep refreshes them |
| All five nodes | Each load waited until every node had read the catalog, to tell gateways of a change that an append does not make | A node announces a table's columns once |
| Two ledger batches in flight to two peers | A lost packet stalled a round for a retransmission timeout | Loads are expedited, so the fastest majority answers |
| The six batches of expedited rounds | While a revocation ran, all of the node's rounds were expedited, and filled them. In the simulator a round then took up to 1.7 round trips | Only the requesting task's rounds are expedited |
| Four task workers | Frames, tokenized fetches and index builds could occupy all | Table tasks have their own four. The fork server imports their module, which took 17 ms |
| The catalog's lock for all tables | Only other table changes take it. A load holds it for its 7 exchanges instead of 12 | None |
| Download slots; `link` and scanner queues | By the code, a small blob takes no slot, and a holder stops without waiting for a queue | None |

**One round for the catalog.** A proposer read the last version, published its event, and then looked for its own idempotency record. That order is needed only because
the events of earlier versions must be on a majority. They are, once any replica has a later version. So all three now start together for the local replica's last version, and
a second round follows only if that was stale.

**The intent** is stored beside the decision of the request's checks. An intent whose proposal loses is closed without a commit.

## Measurements

Two members of five nodes on three cores of a shared machine, in alternating runs of 20 s. The owner's nodes were 50 ms apart with 1% loss, and 24 small analyses
were in flight. Each cell has three runs of 8 to 15 requests, in seconds.

| Version | Append: median | Slowest | Revocation: median | Slowest |
|---|---|---|---|---|
| `41a38a67` | 1.92, 1.90, 2.40 | 2.77, 2.40, 3.26 | 1.02, 0.83, 0.95 | 1.40, 1.04, 1.26 |
| Fewer exchanges (`7b651760`) | 1.41, 1.46, 1.31 | 2.30, 2.23, 1.70 | 0.82, 0.87, 0.82 | 1.01, 1.31, 1.29 |
| Also expedited by task, and a revocation's overlapped reads | 1.09, 1.09, 1.12 | 1.62, 1.46, 1.48 | 0.83, 0.79, 0.80 | 1.02, 1.03, 1.03 |

With 2 ms between the nodes, 300 indexed parts, and the cores saturated by 40 small analyses and 10 scans, for 15 s:

| Version | Append: median | Slowest | Listing: median | Slowest of 3 to 5 revocations | Small analyses finished |
|---|---|---|---|---|---|
| First row above | 0.44, 0.51, 0.37 | 0.68, 0.83, 0.52 | 0.051, 0.081, 0.065 | 0.37, 0.40, 0.37 | 220, 236, 259 |
| Last row above | 0.39, 0.32, 0.35 | 0.65, 0.53, 0.52 | 0.015, 0.016, 0.021 | 0.50, 0.45, 0.47 | 170, 226, 222 |

There the revocations gained nothing, and fewer analyses finished beside a quarter more appends. Neither difference was isolated from the machine's noise. The slowest
traced revocation spent 0.27 of its 0.33 s waiting for the escrow's fence. On an idle member, 150 appends took a median of 76, 96 and 104 ms before, 71, 114 and 79 ms with fewer
exchanges, and 82, 79 and 94 ms when expedited. The separate workers were not timed; a test shows that an upload no longer waits for frames.

## What an append costs later analyses

This was read, not measured. Plans depend on columns, and estimates and cached scans on parts, so a new snapshot id invalidates none of them. The scan task of a table's small
trailing parts is computed again. Saved steps are [a separate matter](live-tables.md#reuse-under-appends).

## Not built

| Idea | Why not |
|---|---|
| Store the file on peers while the upload checks for a purge | A crash would leave purged rows on the peers for an hour |
| Take an upload's catalog version from the local replica | After a purge, a lagging node would refuse valid uploads |
| Decide the request and commit its intent in one round | The token must be checked between the two |
| Omit the append of a revocation's audit record, which the next round repeats | It saves one exchange of ten, and needs an exception to `decide`'s guarantee |

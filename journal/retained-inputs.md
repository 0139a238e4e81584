# Retained inputs

Both designs below were replaced by [kept scan outputs](kept-scan-outputs.md). The rules of terms and lineage still hold.

## Problem

Analyses with fresh parameters read the same few columns, and every run moved all of its rows again. A saved step
does not help: it needs a named CTE and ends with a one-row append. A queueing simulation had put 97% of a day's bytes
as already sent to the same escrow. The risk is stale reuse: a later contract must get exactly what fresh releases
would give it, or nothing.

## Who knows what the escrow holds

| Option | Outcome |
|---|---|
| Whole parts | Releases rows that nobody approved. Not built |
| Content-addressed blocks of the output, each with a key derived from its content | The safest: a key opens only what the run releases, and no selection is needed. But a block matches only if its rows are identical, and most analyses have a fresh amount threshold. Not built |
| The owner records row sets in its ledger | Up to 128 KiB per part and fill on five replicas, and wrong after each eviction. Not built |
| The escrow lists its row sets in the request, and keys derive from those descriptors | Chosen. The owner stores nothing, any replica answers, and a forged or damaged descriptor yields a useless key |

The cost of the last is upstream bytes, which `byte_count` does not include. A first request therefore lists at most
128 KiB. If it omits more, the owner answers with an estimate when the rows outweigh the omission, and the second
request lists up to 3 MiB.

In the first design the owner encrypted the new cells, and the escrow stored that ciphertext unchanged. The loader parses another member's Arrow, so it runs in the sandbox. Its first version
failed there, because the spool's `memfd_create` is denied; the node now passes it the output file.

## The exception to lineage

A saved step names its origins in every permit, so revoking an origin blocks all results derived from it. A retained
cell does not. This is as safe, because the escrow cannot read the cell until the owner sends the key, and the owner
sends it only in a logged release that has all permits of the later contract, for rows that this contract's own filter
selects. The later result is then the one that fresh releases give. What is new is trust that the escrow discards keys,
which is the trust that it discards rows, and that it learns row positions. Both are part of the owner's opt-in.

The first contract still matters at rest. The owner withholds the keys once it has revoked that contract, under a guard,
and the escrow deletes what it added. Dropping all cells at each revocation would have been simpler, but revocations run all day.

## When a term ends

| Option | Outcome |
|---|---|
| At every policy version | A deployment that applies the same file again would empty all caches |
| Evaluate each first contract again under the new policy | Up to 256 evaluations in a release |
| At every version that is not proved to only loosen | Chosen. It is the two-officer comparison with its arguments exchanged |

Deletion is a comparison of states, not a queue: the owner lists the escrow's objects, applies the same rules as
for keys, and asks for receipts. It runs after a policy, a revocation of retention or a hold, and every minute. So a
fill that races a deletion needs no handling of its own. A wrong guess: an escrow replica that had never seen a fill
skipped the majority read, to spare members without retention. The simulator's restored-disk scenario showed that the first
deletion then missed the cells.

## First design: fragments that are not cells

| Fragment | Decision |
|---|---|
| Narrowed by static inference, or by the owner's own keys | Retained. The selection is the narrowed one |
| Narrowed by shared join keys | Never retained |
| Partial aggregates | Sent afresh. Their flow allows no single row to leave, so cells would exceed it. Groups kept per part would match only an identical filter on that part |
| `DISTINCT` or `LIMIT` at the owner | Sent afresh. Cells would be within the flow, but would make the escrow keep rows that it never needed |
| Hash buckets of a run with stages | Sent afresh. A node would need a selection per bucket, and the owner would hash the stripe once per request instead of once |

## First design: measurements

`python -m bench.reference local --scale 0.01 --banks 10 --wave 60 --fault-share 0 --passes each,wave,wave,wave`, with
appends and contract revocations throughout, and `retained_inputs` for everything. The nodes shared four cores of a busy
machine, so times are not reported. Each row is one run, and every result matched pooled DuckDB.

| Escrow nodes | Retention | Each analysis once, cold | Wave 1 | Wave 2 | Wave 3 | Node CPU of wave 3 |
|---|---|---|---|---|---|---|
| 1 | Off | 155 MB | 137 MB | 129 MB | 129 MB | 31 s |
| 1 | On | 48 MB | 25 MB | 25 MB | 31 MB | 36 s |
| 10, in 2 members | Off | 156 MB | 152 MB | 149 MB | 134 MB | 57 s |
| 10, in 2 members | On | 73 MB | 74 MB | 76 MB | 59 MB | 73 s |

The target was 5% of the bytes. The warm waves sent 18 to 24% with one escrow node, and 44 to 51% with ten. They took 18 to 30% more CPU
time in the last wave, and up to 2.2 times as much in earlier ones. An owner evaluates the filter twice for a part that lacks cells, and
the loader decodes and encodes the rows once more. So retention pays only where links are the limit.

| Cause of the miss | Evidence | What would remove it |
|---|---|---|
| Partial aggregates with many groups | With one node, five analyses that aggregate at the owners sent 29 of the 31 MB. The large joins fell from 64 to 1.2 MB | Flows of rows instead of aggregates where owners retain. Officers would then approve more |
| Each node fills by itself | With ten nodes the large joins still sent 22 MB. With all 50 nodes as escrows, four waves sent 142, 146, 127 and 126 MB, before the column encodings | Cells that the nodes of an escrow share |
| Runs with stages | At `--scale 0.03` with three banks, a repeated `forwarded_payments` sent 139 MB after 154, while `payee_risk` fell from 49 to 1.6 MB | Give each node a stable stripe of cells, and hash inside the escrow |

## Second design

It addresses all three causes. The first design is commit `246ee71`.

| Question | Option | Outcome |
|---|---|---|
| Cells in a run with stages | A selection per bucket | The owner would still read and hash every row. Not built |
| | Each part has a home node, which loads and hashes it | Chosen. The rows cross a link once more when they are new |
| A part's home | Its index in the snapshot | Balanced, but a merge or a deletion moves all later parts. Not built |
| | The hash of its id | Chosen. One escrow's nodes held 112 to 199 MiB |
| Cells on another node | Fetch the ciphertext | A filter that passes 5% of the rows would fetch 20 times what it needs. Not built |
| | Make every such run one with stages | Five times the permits for a small analysis. Not built |
| | That node applies the selection | Chosen. It sees keys without holding a permit, but only while the holder's stream is open |
| Partial sets of a part | Keep them all | Each is up to 128 KiB in every request, and the loader must decode and sort them |
| | The owner sends the whole column again | Simple, but more than the new cells would move |
| | The loader merges them when a run selects the whole part | Chosen. So the loader now encrypts, under a key from the owner |
| Partial aggregates | Compute them from retained cells | The selection and keys would exceed a flow of aggregates. Not built |
| | Keep each part's, by the filter terms that its bounds leave | Chosen |

Three details make a warm run cheap. Values are stored in chunks of 122,880 rows, and a chunk that is selected whole is copied without
decoding. Inferred `IS NOT NULL` terms moved from the owner to the escrow's hash task, because they made every selection partial. And a
fragment under `DISTINCT` now uses cells, unless it is reduced to under one in 16 rows. The first limit, one in 4, mistook a filter for a reduction.

CPU time for one part of 1,048,576 rows and four columns, in one process, best of five:

| Run | Fresh: owner | Bytes | Cells: owner | Bytes | Loader |
|---|--:|--:|--:|--:|--:|
| Cold, all rows | 111 ms | 10.0 MB | 113 ms | 10.0 MB | 15 ms |
| Warm, the bounds prove the filter | 105 ms | 10.0 MB | 2.7 ms | 192 | 10 ms |
| Warm, 27% pass a filter on amount and channel | 71 ms | 2.9 MB | 38 ms | 112 kB | 39 ms |

Dropping the proved terms from the third filter gained nothing: 41 ms either way in DuckDB alone. Decoding the amounts takes 32 of them.

### What went wrong

- A complete set hid the later sets of its part from requests. Once the owner withheld its keys, every run sent the part again until the
  deletion. A simulator scenario found that. The latest complete set now comes first.
- An owner's replicas outside the lowest majority learn of a decision late, and so withheld the keys of new cells. They now read it.
- A missing file at boot ended the recovery of all other objects, in the first design too.

### Waves

`python -m bench.reference local --scale 0.1 --banks 10 --wave 60 --fault-share 0 --passes wave,wave,wave,wave`, with appends and
revocations throughout. Compression was forced on, as it is between hosts. Each row is one run on a machine with a load average
near 100, so CPU times vary by a third, and times are not reported. Every fifth result of the second row was checked, and matched.

| Escrows | Retention | MB of wave 1 (cold) | 2 | 3 | 4 | CPU seconds of waves 1 to 4 | MiB per node |
|---|---|--:|--:|--:|--:|---|---|
| 2 | Off | 785 | 747 | 744 | 627 | 235, 175, 167, 132 | |
| 2 | On | 931 | 610 | 170 | 124 | 340, 216, 245, 207 | 112 to 210 |
| 1 | On | 854 | 137 | 180 | 93 | 314, 212, 342, 213 | 160 to 231 |
| 1 | On, all sets shared | 838 | 127 | 67 | 80 | 343, 267, 191, 186 | 122 to 263 |

The target of 5% is missed again: wave 4 sends 20% with two escrows, and 15% with one. A cold wave sends 9 to 19% more than without
retention. Its runs start together and so share nothing, and cells are neither sorted, truncated nor reduced by `DISTINCT`.

| Wave 4, two escrows | Off (MB) | On (MB) | Why |
|---|--:|--:|---|
| Large analyses | 324 | 0.6 | Shares |
| Small analyses, but for `shared_devices` | 46 | 2.4 | Cells on any node |
| `trace_funds`, `payment_cycles`, `takeover` | 129 | 19 | Selections, and new cells |
| `distinct_payers` | 42 | 34 | No run reads all rows of its columns, so its sets serve only their own node |
| `pass_through`, `shared_devices` | 45 | 30 | Aggregates: most parts are cut by the window, since a part spans 7 days or more |
| `inflow_bursts` | 42 | 38 | Aggregates with a fresh threshold |

The analyses with partial aggregates alone send 11% of the bytes. Only flows of rows would remove that, and officers would then approve more.

The owners' scanners did not get cheaper over a wave: 59 to 66 s against 47 to 65 s. Their own cache already serves the large scans, and what
remains is filters, aggregates, lookups and estimates. The escrows' loaders and compute workers took 77 to 104 s instead of 36 to 51 s.

Sharing all sets, including those with large bitmaps, sent 274 MB instead of 410 in waves 2 to 4, but the requests grew from 41 to 85 MB.
Every node would also hold the others' bitmaps in memory. At full size most such runs have stages, and find their sets at home. So
`_SHARED_BITMAP_BYTES_MAX` stays at 4 KiB.

### Placement over a day

Each of 24 waves of 20 analyses follows the append of an hour, at `--scale 0.01 --banks 10` with four trusted escrows, on commit `002f28f`.
Each day had about 65 more appends and 9 to 14 revocations. Of each day's results 48 were checked, and matched.
[The alternative](../bench/alternatives/placement_by_retention.patch) probes all escrows, and takes the one with cells of the most owners.

| Placement | MB in the day | Hit rate | MB in hours 7 to 24 | Hit rate | Busiest escrow's share of the work | MiB on all nodes; on the fullest | CPU seconds |
|---|--:|--:|--:|--:|--:|---|--:|
| No retention | 469 | | 352 | | | | 631 |
| By load | 271 | 42% | 149 | 58% | 34% | 196; 26 | 788 |
| By what is retained | 207 | 56% | 77 | 78% | 76% | 134; 29 | 764 |

The hit rate is the share of the bytes that retention saved. This day has 480 analyses, so each escrow sees few large ones. An earlier
pair of days sent 269 and 185 MB.

Placement by load is the product's. One machine cannot show what an uneven load costs, but 40 hosts did: when a wave
[fell on two of four escrows](placement.md#a-saturated-machine-in-a-burst), two of its large analyses timed out at 150 s, while a wave without retention, with every member as an escrow, took 45 s.
Owners that prefer fewer bytes can trust fewer escrows.

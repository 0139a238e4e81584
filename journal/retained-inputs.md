# Retained inputs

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

The owner encrypts the new cells, and the escrow stores that ciphertext unchanged. So new and retained cells take one
path through the loader. The loader parses another member's Arrow, so it runs in the sandbox. Its first version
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

## Fragments that are not cells

| Fragment | Decision |
|---|---|
| Narrowed by static inference, or by the owner's own keys | Retained. The selection is the narrowed one |
| Narrowed by shared join keys | Never retained |
| Partial aggregates | Sent afresh. Their flow allows no single row to leave, so cells would exceed it. Groups kept per part would match only an identical filter on that part |
| `DISTINCT` or `LIMIT` at the owner | Sent afresh. Cells would be within the flow, but would make the escrow keep rows that it never needed |
| Hash buckets of a run with stages | Sent afresh. A node would need a selection per bucket, and the owner would hash the stripe once per request instead of once |

## Measurements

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

Placement prefers a node that holds any cells of the run's owners, up to four jobs per worker. That was not compared with
placement by load alone, and no whole day was simulated.

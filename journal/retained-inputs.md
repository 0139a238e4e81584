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


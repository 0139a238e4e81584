# One object store

## Problem

Results, saved steps and cells each had a sweep. Approvers had four requests to list or delete them. A receipt was either returned in a reply and stored for
retries, or pushed from an outbox. Evicted cells, void results and objects that were stored after their deletion got none.

## Decisions

| Question | Option | Outcome |
|---|---|---|
| Requests | One per cause | Replaced by `ListDependencies` and `DeleteDerivedData`. An object depends on contracts, a step also on snapshots, and a retained input on its term, policy and parts |
| Receipts | In the reply | Needs a second record for a lost reply, and does not cover evictions |
| | Only the outbox | Chosen. A guarded append closes the record and adds the receipt. It costs a signature per object instead of one per contract |
| Who gets the receipt of a revocation | All approvers | Tells them of another member's revocation. Only the revoking member does, as before |
| Quota | One number | Would retire two documented settings, and let retained inputs evict steps. One eviction routine applies both limits. It never evicts a result |
| Storage of results | Pieces on one node | A result must survive a minority's loss, so it stays a replicated blob |

A restored member may have forgotten a contract, so after a hold it accepts receipts for unknown ones, within the escrow's ledger quota.
Stored records keep their encoding. A record of cells has no version, so the sweep that deletes another release's steps deletes it too.

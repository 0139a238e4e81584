# Holds and witnesses

## Problem

Two experiments on 5 banks of 5 nodes broke the second promise in release 0.3.0.

1. Back up, approve a contract, revoke it, restore, `end-recovery`, start a second run: it released and
   delivered. `void/<n>` guards only decisions that the ledger holds. A contract that is newer than the
   backup looked new, and the standing rule approved it again.
2. Roll all five disks back to a file system snapshot: a revoked purpose was served again. Nothing on
   those disks can show that they are old.

## The hold

A hold is a record beside `void/<n>`. No decision is made until it ends, and each earlier decision is
guarded by the void, so the permit guard needed no new key. A member that was never held pays one
comparison per check.

| How to recognize an unknown older contract | Assessment |
|---|---|
| Put each approver's epoch in the contract | Needs no clock, but changes the contract format, and a requester needs every approver's epoch before drafting. Rejected at first |
| `created_at` before the hold, plus the accepted skew of 1 h | Refuses every new contract for an hour |
| `created_at` before the hold | The simulator revived a contract whose requester's clock was 30 min ahead |
| The same, plus the requester's measured lead (removed) | One call per requester and node, in the first hour only |
| A random nonce of each approver's latest hold in the contract (kept) | No clock, and no byte while no approver was ever held |

The measured lead failed twice. Measured on the reply's arrival, a reply that took 2 s understated it by 2 s. Measured from
the start of the call, it still missed a clock that was wrong and had been corrected: the scenario sets the requester's clock
30 min ahead, dates a contract, and sets it back. The mutation `contract_age_judged_by_clock` keeps a time comparison detectable.

The objection to the first option was weaker than it looked. A held member already tells every node of every member, and
each stores that on a majority. So a gateway has the nonce even while that approver is down, which the catalog alone would not
give. The catalog covers a member that joined later or was restored itself. Stored contracts have no such field, which is
right for a member that was never held, and void for any other.

The contract names a nonce and not the epoch, because two restores of one backup can draw the same epoch.

The first version voided new contracts for 5 s after the hold: node 0 was the lost one, and the next node waited for its turn
to tell the others. Turns now skip the lost nodes, and ending a hold waits up to 1 s for the confirmations.

The epoch is a time and not the void's number. Restoring one backup twice reuses the number, and the
permits from between the two restores would look current. With a clock that is behind, so did "epoch not below the
latest". A permit's epoch must now equal the latest, and a node does not confirm a hold below one that it knows.

## Forgotten permits

| Option | Assessment |
|---|---|
| Ask the escrows that the ledger names | The ledger has forgotten some |
| Each escrow lists its open releases | A release closes when any issuer fences it, while a paused gateway may still hold its bytes. A dishonest gateway's unused permits appear nowhere |
| A guard key per issuer on every release | Up to 25 more keys per release, for good |
| Every node of every member confirms once (kept) | No cost per analysis: the check at a release is a lookup in memory. One dead node anywhere delays acknowledgments until it is replaced |

The last cost is real with 200 nodes. It is accepted because the revocation is recorded meanwhile, the
hold blocks everything new, and the status names the node.

The first design overlooked three cases:

- A gateway can confirm, and then receive an old permit that was in flight. It now checks each permit on arrival.
- A restored *escrow* forgets fences, so a gateway could replay permits that another member had closed. Its older results are now void.
- A restored escrow also forgets releases, and answered a fence with "nothing was released". It now says
  "released" until the older attempts are closed, and gateways stop their deliveries from it.

## Witnesses

| Option | Assessment |
|---|---|
| A counter in each permit | Tells peers the number of revocations, costs bytes per analysis, and reaches no one after a last revocation |
| A hash of the ledger | Replicas have no common order, so no node could verify it |
| A signed name of a random record (kept) | One read verifies it. It is signed only once the record is on a majority, so a minority's rollback never looks like a loss |

A peer could keep several witnesses of a lost history, and return one after each hold. A witness therefore
carries its epoch, and one from before the latest hold is ignored.

Asking at every boot would open 39 connections from each of 200 nodes. Only a recovery without a majority
of active peers can be old, so it writes a `cold_start` record, and the first node asks for all. A member
without a policy asks nobody, which keeps a new alliance's start unchanged.

Waiting for every peer would let any of them halt the member. The wait is 3 s, and the rest is the
documented window. A timeout thus precedes a grant, but only outside the fault model of a minority of old
disks, where 0.3.0 granted at once. A mutation showed that retries in the background are not enough: a peer
that returns asks for a permit before the next retry, so it is now asked first.

Routine witnesses for all 39 peers every 10 s would add about 340,000 records a day to each ledger. Three
peers a minute add about 4,300. Both figures are computed, not measured.

## Cost

The commits before and after the hold, on 5 banks of 5 nodes, three alternating runs each. The 32-core
machine's load average reached 106, so the times of analyses show only noise.

| Measure | Before | After |
|---|---|---|
| Revocation without open permits, median of 30 | 14.9, 15.3, 15.6 ms | 26.3, 22.8, 26.6 ms |
| Small analysis, median of 100 | 68, 91, 62 ms | 110, 66, 114 ms |
| CPU per analysis | 124, 139, 126 ms | 138, 138, 141 ms |
| Simulator, 4 members of 5 nodes, one seed: requests per analysis | 113 | 109 |
| The same: event loop callbacks per analysis | 1,321 | 1,294 |
| The same: requests per node in an idle hour | 0 | 24, all of them clock samples |

A revocation pays about 10 ms for its witness: one write of its own, and one at the first peer.

## Restoring witnessed revocations

A member that lost its larger site released rows of a revoked table after `hold end`, and nothing had told its officers what was missing.

| Design | Outcome |
|---|---|
| Each revocation's witness carries that revocation | Rejected on paper. The keeper must not tell it from a routine witness, so it falls out of the 256 recent ones within days. A peer that misses it never gets it |
| Each witness carries all revoked scopes, padded | Chosen. Any recent witness suffices. It costs one majority read in parallel with the witness's append, and about 0.7 kB at each keeper |
| The list comes from the local replica | Rejected on paper: a lagging node would replace a complete list by an incomplete one |
| Restore the record under its original key | Unsafe, now a mutation. After a lost reinstatement, that key is of a later generation than the one in the guard of an approval that follows the hold |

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
| Put each approver's epoch in the contract | Needs no clock, but changes the contract format, and a requester would need every approver's epoch before drafting |
| `created_at` before the hold, plus the accepted skew of 1 h | Refuses every new contract for an hour |
| `created_at` before the hold | The simulator revived a contract whose requester's clock was 30 min ahead |
| The same, plus the requester's measured lead (kept) | One call per requester and node, in the first hour only |

This is the one place where a clock helps to decide a flow. A requester that lies about its time gains
nothing over submitting the same terms under a new nonce. Known contracts are void by the guard alone: a
scenario sets the restored clocks back by two hours to show that.

The lead was first measured when the reply arrived. A reply that took 2 s understated it by 2 s, and the simulator
revived a contract that was younger than that. It is now measured from the start of the call. A clock that was wrong
and is corrected before the measurement still defeats it. Only the first option closes that.

The epoch is a time and not the void's number. Restoring one backup twice reuses the number, and the
permits from between the two restores would look current.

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

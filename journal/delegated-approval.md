# Approval and permit in one call

## Problem

A run took six round trips between members and nine synced writes in series
([roofline.md](roofline.md)). Each approver was called twice before any byte moved: by the driver for
its approval and pin, and by the escrow for its permit. A ledger's cost follows its batches, hardly its
records, so the second call and its sync were the thing to remove.

## Options

An attempt must exist at its holder before any of its permits, because a holder answers "closed" for
an attempt that it does not know. Only the last option was built.

| Option | Verdict |
|---|---|
| Log the permit with the approval, and sign it later without a write | Unsafe: a revocation can close the permit before the holder has created the attempt |
| The driver obtains the permits for an attempt that it has reserved | The reservation is the round trip that was to be saved. Reserving ahead fixes the node before admission, which fails under load |
| Replace the read before the decision with a guard | A stale pin can still be chosen ([runs.md](runs.md)) |
| **The escrow asks for both, on the requester's behalf** | Chosen |

## Why it is as safe

- The requester's member still approves first. Its signed approval goes with each proposal and names
  the run, slot and escrows, so an escrow cannot use up a slot.
- The caller is still the holder, and has registered the attempt before it asks.
- The permit's guarded append shares a batch with the decision's Paxos round. A stored permit
  authorizes nothing. It is signed only after the decision and the pin are chosen, and only if the
  chosen decision gives exactly the guard that was used. Otherwise it is appended again.
- Nobody knows the snapshots when the attempt is created, so each owner states its own in its permit.

The simulator catches the removal of the first and third rule (`delegation_not_checked`,
`permit_guarded_by_unchosen_decision`). The third needs a read that misses a chosen decision, after a
revocation and a reinstatement.

Two things are new to users. The escrow sees a contract before the owners have approved it. And an
approver can log a permit, never a release, for a run that another approver rejects.

## Falling back

Any failure sends the driver down the earlier path, which gives the authoritative answer. So does a
report that takes over 2 s, so that neither a rejection nor an officer waits for a silent escrow. A
proposal files no review, since only the driver could withdraw it. A gateway does not delegate while
an approver's last answer was anything but a rule's approval. Runs that save or could reuse a step
need their snapshots first, and lose one call to the escrow in the latter case.

## The first fetch

A timeline of 25 owners (166 ms, on a busy machine) had 19 ms of delivery permits after 14 ms of
storing and committing the result. The escrow now announces the result when it is computed, and a fetch
that is waiting asks the other approvers at once. The requester's own permit still needs the committed
outcome, and the escrow releases nothing without it. Asking during the computation would save a round
trip too, but a policy change or a partition during a long job would then go unnoticed.

## Results

Calls that one owner of five nodes receives per analysis, over 20 simulated runs 2 s apart:

| | From other members | Ledger batches with operations |
|---|--:|--:|
| Without delegation | 5.65 | 21.0 |
| With it | 4.45 | 18.8 |

`python -m bench t2 --banks 27` on 32 cores, alternating, with delegation, the early fetch and
[MACs](permit-macs.md) switched off and on together. Each is also [timed alone](ablations.md). The host was
noisy, so the ratio to pooled DuckDB in the same run is the better figure.

| | Median, ms | Over pooled DuckDB |
|---|---|---|
| Off | 255, 140, 208 | 2.96, 2.71, 3.11 |
| On | 143, 115, 153 | 2.32, 2.29, 2.60 |

Five round trips and eight syncs remain in series, since the requester's delivery permit follows the commit.

## Not done

- The run record and the requester's own approval could share a sync, which took 4 ms of the 166. A
  repeated submission would then approve a contract that loses the race for its idempotency key.
- Permit returns are about 20 of the 270 calls of a reference analysis at 5 a second. Delaying them
  further would leave more permits that a revocation must close through their holders.

# Driving a run

## The problem

A run needs an answer from up to 25 banks, an escrow and a commit, while 1% of nodes are paused. It
must have one outcome however often it is retried, and whichever node dies.

## Decisions

**The run id is derived from the idempotency key.** One `decide` on `run/<id>` records the run and
deduplicates it. The outcome's key is the closure of that record, so the commit also removes the run
from the set that needs a driver.

**Slot and pin are one record.** With two records, a pin could exist for a run that lost the race
for the last slot, and a permit would have to check both. The requester's own member probes slots in
order and passes the index on, so two runs cannot each win half of the approvers. For a rule's
approval, the decision and slot 0 share one round.

**The pin needs a read first.** Folding the read into a guarded fast round looked free, but two
replicas that missed a load would accept the stale snapshot, and a later classic round that sees
both votes must choose it. The read costs no sync.

**Pending approvals are polled, with a hint.** A long poll per pending approver would hold tens of
thousands of requests open while officers think. The driver polls with a backoff of 1 to 30 s, and
an officer's decision or a revocation sends a best-effort hint that makes it ask at once.

**Catalogs are fetched at every submit.** A cache with invalidation needs a subscription protocol,
and without one a table that was just reloaded gives a confusing refusal. The last known catalog is
used only when a member is silent for a second. That is safe, because each owner compares the
contract with its own tables. (Later replaced by a cache: see [control-plane.md](control-plane.md).)

**Each approver plans the SQL again and compares.** A second verifier for "this fragment reads only
that table" would be the planner's logic written twice. Plans do not depend on the owner list or on
parameter values, so the comparison is a cache hit for every use of a template after the first. The
price is that all approvers of a contract need a planner that gives the same plan.

**A stalled attempt is a reply, not an error.** When an approver is unreachable, an error would make
the driver's hedge try all ten escrow nodes in turn, each collecting 24 permits for nothing.

**Default escrows avoid the requester and the recipients,** since an escrow's operator can read the
fragments. Among the others, the order is a hash of the owner set. Runs that could share a step then
meet on one node with no directory, and different owner sets spread over the alliance.
(Later narrowed to eight members: see [overload.md](overload.md).)

**A finished run stays finished.** A chosen outcome is copied in the background, so another node could
still report the run as running. Appending the outcome before reporting it would add a sync to every run.
Instead a copy of each proposed outcome shares the proposal's batch. A node reads that key before it
reports an unfinished run, and completes the decision if it finds it.

A failed shortcut: reading the status while the run's record was being appended saved a round, but
answered `not_found` on a full disk in 3 of 1,000 schedules.

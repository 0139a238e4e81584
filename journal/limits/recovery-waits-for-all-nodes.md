# After losing its majority, a member waits for all of its nodes

An acknowledged revocation must survive a crash of all nodes while a minority of the disks is old. No rule that keeps this promise
can let a mere majority resume. Take nodes A, B and C, of which A and B return after a power cut:

1. Nothing was revoked.
2. B and C acknowledged a revocation that had not reached A. B's disk was then rolled back to a snapshot.

A and B have the same bytes in both cases. If they serve in the first, they serve in the second, and release rows under an
acknowledged revocation. With five nodes, two old disks and one missing node hide a revocation in the same way, so four do
not suffice either. Witnesses do not close the gap: a revocation is acknowledged even if no other member is reachable.

The member therefore stalls, which the promises allow. An operator ends the wait by replacing the lost node, which declares the
other disks intact and voids nothing, or by `end-recovery`, which voids every contract.

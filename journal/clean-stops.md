# Restarts with a bare majority

With one of three nodes dead, a clean restart of another stopped the member, revocations included. So did a power cut after which four
of five machines returned. [The proof](limits/recovery-waits-for-all-nodes.md) that a mere majority cannot resume still holds, so both
cases need information that the disks lack.

## The handoff

A stopping node leaves its state in the memory of enough peers to form a majority with it. A restart is then equivalent to a pause,
whatever happened to the disk. The alternative, a setting that trusts restarted disks as Raft does, would have given up the tolerance of old disks.

| Variant | Counterexample, now a mutation |
|---|---|
| Any one holder suffices | With five nodes, boot 2 recovers from the three other peers and acknowledges a revocation. Boot 3, on an old disk, uses the unconsumed handoff |
| A holder accepts a delayed handoff | It arrives after boot 2 has asked, so nothing consumes it. The holder now registers it first, and then verifies by its pull that the sender still runs |
| The selection round's copy suffices | The node still votes during that round |
| Records without votes | A value that two votes chose is replaced |

A handoff is in memory only, because "the holder has not restarted" then needs no check.

## `declare-lost`

The first design kept the declaration until the node was replaced, so that later crashes needed no operator. It is unsafe unless the
node's return ends it at a majority before the node votes. With five nodes, L returns through peers of which only C has stored the declaration and
its end. L, C and X acknowledge a revocation, C and X are rolled back, and X recovers under the declaration without hearing L. Repairs
needed the lost nodes in the history record, and an extra round for the returning node. This was found on paper, and not built.

The declaration is instead keyed by the boot hash. Every rollback and every return is a boot, so it voids the declaration. The cost: the
operator repeats the command after another crash. The recovery starts a history without the lost node, which bars its old disk with no new rule.

**The simulator found a loss of data in the first version,** in 1 of about 530 random schedules. A history with fewer boots than nodes is treated as one
from `end-recovery`, which only participants may admit others to. Two nodes were wrongly declared lost, returned, and joined the history first. The two
real participants heard of it from them, took themselves for left behind, and discarded the only votes for a decision. The history now lists a
placeholder for each lost node, and 2,400 schedules then found nothing.

A node that was declared lost, but still runs and holds a handoff, can serve a boot with an old disk. That is two of three disks, so it is
outside the fault model, as with `replace-node`.

## Online backups

SQLite's `unix-excl` mode locks other processes out, so its backup API would have needed a channel into the node and a pause of its checkpoints,
which stalls syncs after 16 MiB. The command instead takes a file lock that only defers the copy of the WAL into the database, and reads
the database, the redo log and the WAL in that order. The node waits for nothing.

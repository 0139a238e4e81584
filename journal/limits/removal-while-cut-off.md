# A member that is removed while it is cut off can finish a download

To the revoking member, a cut-off gateway and a destroyed one are identical: neither answers. Either a revocation waits forever for
a member that is gone, or an administrator's removal ends the wait in both cases. No message reaches the member in the first.

A lease would not be safe, since a gateway can pause between checking its clock and sending. It would also end downloads in each partition.

What is possible is done: a removed member [is asked to stop](../bugs/removed_member_delivers_after_revocation.md), gets no further
permit, and `roster remove` names each attempt that it has not confirmed as stopped.

**Test:** `tests/simulation/alliance/test_revocation_limits.py::test_member_that_is_removed_while_cut_off_stops_its_download`, an expected failure.

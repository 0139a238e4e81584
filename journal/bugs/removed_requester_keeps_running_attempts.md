# Removing a requester from the roster did not stop its running attempts

- **Found by:** a model-run review of the code, then reproduced in the simulator.
- **Symptom:** `roster remove` reported nothing unconfirmed, while the escrow went on computing under the owner's open permit.
- **Cause:** `list_participants` named the holder, escrow and owners, so a removal skipped a requester that was none of them.
- **Fix:** The requester is a participant of every execution. Its removal closes those permits, and bars new ones.
- **Cost:** None known. Other members' recipients still fetch its finished results, since a removal withdraws no approval.
- **Test:** `tests/simulation/alliance/test_roster_changes.py::test_removal_of_the_requester_stops_its_execution`
- **Failed attempts:** None.

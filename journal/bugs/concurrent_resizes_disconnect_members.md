# Members that moved at the same time stayed disconnected from each other

- **Found by:** a model-run test of the operator's tools with 40 banks.
- **Symptom:** Several members resized to new addresses and started together. Each kept the others' old addresses, although every other member had the new ones. Restarts and rotations did not help. 0.6.0 does the same.
- **Cause:** A member read third parties' documents once after its start, when the other had not announced yet. Its announcement then retried only the old address.
- **Fix:** While an announcement fails, the node asks a random third member for later documents, at most every 10 s.
- **Cost:** For each node that announces to a member that is down, two more requests per 10 s. The first 10 s are free of them, so a burst of rotations adopts nothing twice.
- **Test:** `test_members_that_cannot_reach_each_other_get_their_documents_from_a_third`. With real nodes, four members that resize together confirm each other.
- **Failed attempts:** None.

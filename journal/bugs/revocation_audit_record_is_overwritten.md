# A returning node overwrote an acknowledged revocation's audit record

- **Found by:** a model-run test of request histories under faults.
- **Symptom:** The record named an officer whose request had failed, and the acknowledged one was gone.
- **Cause:** Different records were appended under one key, and replicas converge on the earliest.
- **Fix:** Revocations, reinstatements, token revocations and the end of a hold are decided by consensus.
- **Cost:** One Paxos round for each.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_each_of_several_revocations_of_a_scope_is_audited`
- **Failed attempts:** None.

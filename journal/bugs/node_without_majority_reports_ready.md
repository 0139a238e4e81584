# A node whose peers were paused stayed `ready`

- **Found by:** a model-run test of races and partial failures.
- **Symptom:** `health/ready` answered 200 while every request failed.
- **Cause:** Health read only the failure detector, which the ledger's calls do not consult.
- **Fix:** Each health request starts a probe of the majority, which repeats until it succeeds. After 5 s without
  success, the state is `no_quorum`.
- **Cost:** One ledger round, without a sync, per health request.
- **Test:** `tests/simulation/ledger/test_health.py::test_probe_notices_a_paused_majority_and_its_return`
- **Failed attempts:** None.

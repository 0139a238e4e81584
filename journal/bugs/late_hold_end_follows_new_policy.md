# A delayed `hold end` could end the hold under a replaced policy

- **Found by:** a model-run test of the changes of this release.
- **Symptom:** Shown in the simulator: a node paused between the checks and the write.
- **Cause:** Nothing ordered that write against the next policy version.
- **Fix:** Both compete for one write-once key, and the policy is acknowledged only after that.
- **Cost:** One more ledger read per policy change, and one more Paxos round during a hold.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_late_copy_has_no_effect`
- **Failed attempts:** None.

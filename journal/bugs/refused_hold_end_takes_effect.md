# A refused `hold end` ended the hold later

- **Found by:** a model-run test of races between requests and faults.
- **Symptom:** After a conflict with a new policy, the hold ended when a paused node resumed.
- **Cause:** The paused node's own replica accepted the guarded append. The record spread, and its presence meant the
  end.
- **Fix:** The copies of a request agree on the result of its checks before any of them writes (`ledger/requests.py`).
  The wait for the peers is part of the checks.
- **Cost:** One more Paxos round and one more ledger record per request; time not measured. Each confirmation, not only
  the last, waits up to 1 s for unreachable peers.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_late_copy_has_no_effect`
- **Failed attempts:** None.

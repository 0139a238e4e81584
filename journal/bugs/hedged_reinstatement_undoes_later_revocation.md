# A reinstatement that had returned undid a later revocation

- **Found by:** a model-run test of consent and revocation.
- **Symptom:** A revoked purpose was reinstated when a paused node resumed, and a new run delivered.
- **Cause:** For a scope that was already reinstated, the client named the generation that the next revocation would
  take.
- **Fix:** The copies of a request agree on the result of its checks before any of them writes (`ledger/requests.py`).
  The client sends no request for such a scope.
- **Cost:** One more Paxos round and one more ledger record per request; time not measured.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_late_copy_has_no_effect`
- **Failed attempts:** None.

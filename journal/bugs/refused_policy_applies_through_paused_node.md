# A policy that was refused as invalid was applied by a paused node

- **Found by:** a model-run test of races between requests and faults.
- **Symptom:** The policy came into force once the table that it names had been loaded.
- **Cause:** The refusal was not recorded.
- **Fix:** The copies of a request agree on the result of its checks before any of them writes (`ledger/requests.py`).
- **Cost:** One more Paxos round and one more ledger record per request; time not measured.
- **Test:** `tests/integration/api/test_request_outcomes.py::test_copies_of_a_request_have_one_outcome`
- **Failed attempts:** None.

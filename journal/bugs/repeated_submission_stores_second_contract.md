# A submission that was refused for its key left a contract that could run

- **Found by:** a model-run test of request histories under faults.
- **Symptom:** `contracts` listed it as pending, and `start` ran it.
- **Cause:** A contract is stored with the vote for its run, also when another run is chosen.
- **Fix:** A submission whose vote loses marks its contract as discarded before it answers. Lists and `start` skip such
  a contract. A crash in between has [its own fix](losing_submission_of_failed_node_stays_listed.md).
- **Cost:** One ledger read per page of contracts, and per `start`.
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_submission_that_loses_its_key_leaves_no_contract`
- **Failed attempts:** None.

# After the requester removed an owner, its run was reported as rejected by that owner

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** The run was `rejected`, while the contract was pending at the owner.
- **Cause:** The driver took its own `NotFoundError` for the approver's answer.
- **Fix:** The run waits, with the reason `roster`.
- **Cost:** It waits until the entry is added, or the contract expires.
- **Test:** `tests/simulation/alliance/test_lasting_approvals.py::test_run_waits_while_a_roster_lacks_an_owner`
- **Failed attempts:** None.

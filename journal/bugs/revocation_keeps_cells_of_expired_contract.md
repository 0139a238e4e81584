# Another approver's revocation left the retained cells of an expired contract

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** The cells were still held after 135 s.
- **Cause:** That approver's index does not know the owner's retention term.
- **Fix:** That of [the expired origin](revocation_misses_result_of_expired_origin.md). Escrows are asked for 30 days after the last approval.
- **Cost:** The same.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_revocation_by_another_approver_deletes_cells_of_an_expired_contract`
- **Failed attempts:** None.

# An owner's hold left the retained cells that its forgotten contracts had added

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** They were still held after 130 s.
- **Cause:** The sweep kept cells whose contract has no decision.
- **Fix:** That of [the forgotten results](revocation_after_restore_deletes_no_forgotten_results.md).
- **Cost:** The same.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_hold_deletes_the_objects_of_forgotten_contracts`
- **Failed attempts:** None.

# A node with `storage_error` hid a revocation from run statuses

- **Found by:** a model-run test of disk faults.
- **Symptom:** A revoked run had no `fetch_refusal`, and a preview counted revoked contracts.
- **Cause:** Both read the local replica after a write-back, which had failed.
- **Fix:** They use the majority's answer.
- **Cost:** One more ledger read for results with origins.
- **Test:** `tests/simulation/alliance/test_revocation_statuses.py::test_node_with_a_storage_error_reports_a_revocation`
- **Failed attempts:** None.

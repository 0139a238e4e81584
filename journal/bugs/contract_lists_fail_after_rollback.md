# After a detected rollback, the lists of contracts failed with an internal error

- **Found by:** a model-run check of clients' recorded requests.
- **Symptom:** `contracts`, `show` and `pending` failed on every node.
- **Cause:** A rollback's `void/` record is empty, and was decoded like that of a forced recovery.
- **Fix:** Such a contract is listed as revoked by a rollback. That includes the records of 0.4.0.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_after_restore.py::test_contract_is_revoked_after_a_rollback`
- **Failed attempts:** None.

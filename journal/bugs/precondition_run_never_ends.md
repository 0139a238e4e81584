# A run with a precondition never ended after `revoke --retention` or a purge

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** The run made new attempts until its contract expired.
- **Cause:** The count gave up on any guard key in the local ledger, before the guarded append that would have interpreted that key.
- **Fix:** Rows are counted after the permit is granted, under the guard of a release.
- **Cost:** That of [the precondition's outcome](owner_sends_bits_before_last_approval.md).
- **Test:** `tests/simulation/alliance/test_preconditions.py::test_run_with_precondition_ends_after_retention_is_revoked`
- **Failed attempts:** None.

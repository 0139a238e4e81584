# An audit export broke off if only its own node had a corrupt archive file

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The export failed as `unavailable`, although the peers had the records. Searches share that read.
- **Cause:** A failed local read did not fall back to a majority.
- **Fix:** It does so, as for a missing record.
- **Cost:** Not measured.
- **Test:** `tests/simulation/alliance/test_local_faults.py::test_audit_log_reads_locally_unreadable_records_from_peers`
- **Failed attempts:** None.

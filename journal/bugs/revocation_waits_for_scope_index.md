# After an upgrade, a revocation waited for a scan of all approvals

- **Found by:** a model-run test of an upgrade with 90,000 approvals, where the check of a purpose took 21 s.
- **Symptom:** A purpose that only a node of 0.6.0 had approved was recorded only after that scan.
- **Cause:** The check for misspelled scopes reads an index that 0.6.0 does not write, and first completed it.
- **Fix:** The check waits 0.5 s for the scan. After that, the revocation is recorded and takes effect unchecked. Only its reply waits for the scan, and reports no covered contract if nothing matches.
- **Cost:** Until the scan after `upgrade finalize` has ended, a member with many approvals revokes a misspelled scope in advance, instead of refusing it. A copy of the request at another node may have no report.
- **Test:** `tests/simulation/alliance/test_backlog_cost.py::test_revocation_during_an_upgrade_precedes_the_scan`
- **Rejected:** Refusing after the record, since a refused request must have no effect. Replying without the scan, since an officer would take a misspelled scope for revoked.

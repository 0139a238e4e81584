# After an upgrade, the first revocation of an unknown name scanned all approvals

- **Found by:** a model-run test of an upgrade with 90,000 approvals.
- **Symptom:** After `upgrade finalize`, revoking a mistyped purpose timed out after 30 s as "not stored". The next call gave the right refusal.
- **Cause:** The last scan for approvals without index records must follow `finalize`, and only a restart or such a revocation started it.
- **Fix:** Each node starts it when it learns of the new active version.
- **Cost:** One paged scan per node at that time. Before `finalize`, and until that scan ends, an unknown name still waits for a scan, since a node of 0.6.0 writes no index.
- **Test:** `test_backlog_cost.py::test_revocation_after_finalize_waits_for_no_scan_of_the_approvals`
- **Failed attempts:** None.

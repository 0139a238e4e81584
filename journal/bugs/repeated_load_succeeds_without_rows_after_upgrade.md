# A repeated load succeeded although release 0.3.0 had replaced its rows

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The reply counted 50 rows, and the table had 3 others.
- **Cause:** Manifests of that release have no `removal_version`, which was read as "nothing was removed".
- **Fix:** Without it, the node looks for the uploaded rows in the table.
- **Cost:** Such a repetition scans those rows.
- **Test:**
  `tests/simulation/tables/test_late_changes.py::test_key_is_refused_after_a_replacement_whose_manifest_has_no_history`
- **Failed attempts:** None.

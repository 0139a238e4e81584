# Another owner's limit disabled an officer's `min_group_size`

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** One row per customer was delivered under `min_group_size: 5`.
- **Cause:** The check of a safe form measured only the tables that a policy limits.
- **Fix:** A size of an officer, the contract or an approver without rows is a separate threshold, which covers all
  tables.
- **Cost:** Conditions have the read-only field `min_result_group_size`. The subject of an unlimited table is released
  for the check.
- **Test:** `tests/integration/consent/test_thresholds.py::test_limit_of_another_owner_disables_no_group_size`
- **Failed attempts:** One threshold for all tables would refuse safe forms that a policy's limit alone admits.

# Open: a run from an owner's outage lacks that owner's group size

- **Found by:** a model-run test.
- **Symptom:** The owner refuses the contract with `policy_violation` when it returns.
- **Cause:** The gateway has no catalog of that owner, and the signed contract fixes which tables are measured.
- **Fix:** None. A new submission works.
- **Cost:** None.
- **Test:** `tests/integration/analyses/test_known_issues.py::test_owner_with_a_group_size_approves_a_run_from_its_outage`,
  an expected failure
- **Failed attempts:** Rejected without building it: assuming a limit makes every owner release rows instead of partial
  aggregates, and still lacks the subject column.

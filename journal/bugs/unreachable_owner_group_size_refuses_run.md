# A run from an owner's outage lacks that owner's group size (partly open)

- **Found by:** a model-run test.
- **Symptom:** The owner refuses the contract with `policy_violation` when it returns.
- **Cause:** The gateway has no catalog of that owner, and the signed contract fixes which tables are measured. Any change
  to the catalog, such as a new table, made the gateway drop its copy.
- **Fix:** For an unreachable owner, the gateway takes the limits and subjects, but no columns, from the invalidated copy.
  The owner still checks the contract against its current policy.
- **Open:** A limit that the node has not seen since it started. A new submission works.
- **Cost:** If the owner has removed the limit since, the contract asks for rows and the subject column instead of partial
  aggregates.
- **Test:** `tests/integration/consent/test_unreachable_owner.py::test_run_keeps_the_group_size_of_an_invalidated_catalog`,
  and the expected failure
  `tests/integration/analyses/test_known_issues.py::test_owner_with_a_group_size_approves_a_run_from_its_outage`
- **Failed attempts:** [Assuming a limit](../limits/unreachable-owners.md) makes every owner release rows instead of partial
  aggregates, and still lacks the subject column.

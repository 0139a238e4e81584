# A rule dropped the conditions of an acknowledged first approval

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** After a policy change, raw rows were delivered without the first officer's conditions.
- **Cause:** A rule's decision never read the endorsements.
- **Fix:** Every evaluation merges them. An officer whose approval races with a rule decides the contract, or is told
  that the conditions came too late.
- **Cost:** One more key in the read of each evaluation; not measured.
- **Test:** `tests/simulation/alliance/test_conditions.py::test_rule_keeps_the_conditions_of_a_first_approval`
- **Failed attempts:** None.

# A run that reused a step skipped the key checks of its other joins

- **Found by:** a model-run test of saved steps.
- **Symptom:** Owners released the whole approved target of an owner-local join.
- **Cause:** The plan that reuses steps listed no local joins.
- **Fix:** It keeps each local join whose source and target it still reads.
- **Cost:** The check's round trip; not measured. If a step replaces the source, the escrow lacks the rows to check, so the target is released whole.
- **Test:** `tests/integration/escrow/test_reductions.py::test_run_that_reuses_a_step_checks_the_keys_of_its_other_joins`
- **Failed attempts:** None.

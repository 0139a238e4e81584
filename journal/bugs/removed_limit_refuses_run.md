# Open: a removed limit of an unreachable owner refuses a run

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** An owner removes its `min_group_size` and `subject`, and is down at the next submission. The contract still
  reads that subject, so its own `min_group_size` or a new column limit can refuse it. 0.4.0 delivers it.
- **Cause:** The gateway [plans with the last known limits](unreachable_owner_group_size_refuses_run.md).
- **Fix:** None. A new submission works.
- **Cost:** None.
- **Test:**
  `tests/integration/consent/test_unreachable_owner.py::test_run_ignores_a_subject_that_an_unreachable_owner_has_removed`,
  an expected failure
- **Failed attempts:** Rejected without building it: undoing that fix. Any catalog change before an outage would again
  refuse every run over a limited table.

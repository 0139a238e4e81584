# A reused step was joined to a new evaluation of its source

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** Saved row numbers were joined to recomputed ones, and payments went to other accounts.
- **Cause:** Reuse replaced one consumer of a shared relation, and recomputed it for the other.
- **Fix:** A run reuses nothing if it would read two evaluations of a nondeterministic relation. The step format is 3, so no step
  of 0.4.0 is read; the escrow deletes those as after any upgrade.
- **Cost:** Such runs recompute; not measured.
- **Test:** `tests/unit/planner/test_determinism.py::test_reused_step_meets_no_second_evaluation_of_open_rows`
- **Failed attempts:** None.

# A reused step had another row order than its table

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** A POSITIONAL JOIN paired one bank's payments with the other's scores.
- **Cause:** Reuse ignored row order, which depends on the order of the owners and on stages.
- **Fix:** A step never replaces rows that are consumed by position. A step that itself consumes `alliance.<table>` by position
  needs the same order of owners.
- **Cost:** Such runs recompute; not measured.
- **Test:** `tests/unit/planner/test_determinism.py::test_step_does_not_replace_a_table_that_is_read_by_position`
- **Failed attempts:** None.

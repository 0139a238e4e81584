# A comparison over `list + list` lost rows with a NULL list

- **Found by:** a model-run test of SQL results.
- **Symptom:** Two of three payments were missing.
- **Cause:** Inference took `+` to be NULL for a NULL operand, but on lists it concatenates. A cast to a UNION was misjudged
  likewise.
- **Fix:** Neither counts as strict.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_null_operand_is_kept_unless_its_operation_is_strict`
- **Failed attempts:** None.

# A GROUP BY key with a subquery was refused

- **Found by:** a model-run test of SQL results.
- **Symptom:** A valid query gave "must appear in the GROUP BY clause".
- **Cause:** Each table reference and conjunct gets a marker of its own, so the key no longer equalled its select item.
- **Fix:** Repetitions of a subquery of GROUP BY share one syntax node, and so its markers.
- **Cost:** None.
- **Test:** `tests/unit/planner/test_rewrite_preconditions.py::test_group_by_key_with_a_subquery_matches_its_select_item`
- **Failed attempts:** None.

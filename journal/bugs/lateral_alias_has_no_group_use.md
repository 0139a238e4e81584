# A column that passed through LATERAL had no use as a key

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** Partitioning by each bit of an `aggregate`-only column returned 199 of 200 values.
- **Cause:** A column counted as a key of decorrelation above the subquery's join too.
- **Fix:** It counts as one only inside the subquery, and only if no outer join or grouping set can make it NULL.
- **Cost:** A stored contract whose SQL gains a use cannot start another run. Planning time was not measured.
- **Test:** `tests/unit/planner/test_use_independence.py::test_result_depends_on_a_column_only_through_its_uses`
- **Failed attempts:** None.

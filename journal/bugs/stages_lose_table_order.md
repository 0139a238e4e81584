# Stages lost the order of a table

- **Found by:** a model-run test of the data plane.
- **Symptom:** POSITIONAL JOIN, `lag(x) OVER ()` and OFFSET gave other rows than one job.
- **Cause:** Such operators read the fragment bucket by bucket.
- **Fix:** A fragment that is consumed by position is not divided: one task reads it whole.
- **Cost:** Those operators, and other reads of that fragment, start on one node; not measured.
- **Test:** `tests/unit/planner/test_determinism.py::test_stages_keep_the_order_of_a_table_that_is_read_by_position`
- **Failed attempts:** None.

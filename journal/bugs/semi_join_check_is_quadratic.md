# The check of a `SEMI JOIN` with an inequality was quadratic

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 10,000 rows per table took 31 s, and 20,000 over 60 s.
- **Cause:** The check counted the subjects of all matching pairs.
- **Fix:** It first joins a sample of about four times the required subjects per key. Only values with too few matches
  there join all rows. One run each took 1.2 s, 1.4 s, and 6.9 s for 80,000 rows.
- **Cost:** Still slower than 0.4.0, which did not count the subjects. A condition that under a quarter of the subjects
  pass remains quadratic.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_residual_matches_count_inside_and_outside_the_sample`
  checks the sizes; no test measures the duration
- **Failed attempts:** None.

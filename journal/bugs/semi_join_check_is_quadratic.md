# The check of a `SEMI JOIN` with an inequality was quadratic

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 10,000 rows per table took 31 s, and 20,000 over 60 s.
- **Cause:** The check counted the subjects of all matching pairs.
- **Fix:** It joins samples of 4, 64 and 1,024 times the required subjects per key. A value gets the first in which it has
  enough matches, and only the rest join all rows.
- **Cost:** Slower than 0.4.0, which did not count the subjects. If 10% of them match, one check on one thread took 0.9 s,
  1.9 s and 12 s for 10,000, 20,000 and 80,000 rows per table (one run each); 0.4.0 took 0.05 s for 40,000. A condition
  that under 0.1% of the subjects pass still gets all pairs.
- **Open:** A correlated `EXISTS` with an inequality has every matching pair in its subquery, and so in the check and in
  the generated query. 0.4.0 has them too: its check exceeded 1 GB for 40,000 rows. Write a `SEMI JOIN`.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_check_of_a_selective_inequality_emits_a_linear_row_count`,
  an expected failure for `EXISTS`, another in `test_check_of_an_inequality_that_few_subjects_pass_emits_a_linear_row_count`,
  and `test_residual_matches_count_inside_and_outside_the_sample`
- **Failed attempts:** With only the first sample, a condition that under a quarter of the subjects pass stayed quadratic,
  and exceeded 1 GB for 40,000 rows.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.

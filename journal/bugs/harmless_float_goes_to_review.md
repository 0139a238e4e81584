# A float that rounded nothing went to review

- **Found by:** a model-run test of the fixes that made rules on parameters fail closed, which had caused it.
- **Symptom:** Under `p >= 0`, `SELECT $p AS threshold ... WHERE cents > $p` went to review, as did `score > 1 - $p` beside `cents > $q`.
- **Cause:** The planner counted the cast in an exact comparison as a rounding, and marked every float of the contract.
- **Fix:** It omits a cast that is compared with a parameter, an output that reads no column, and the factor of an interval. If an inexact operation remains, it binds each float alone, with integers for the others.
  Above eight floats, it marks them all.
- **Cost:** One more bind per float, only if an inexact operation remains. CPU time for 1, 2 and 8 floats: 16, 37 and 136 ms, against 14, 23 and 32 ms (means of five, on a busy machine).
- **Rejected:** Replacing only the tested float by an integer. In `card = $p + $q + 4000000000000000000`, each float would hide the other.
- **Test:** `test_float_needs_a_review_only_if_it_may_round_an_integer` and `test_float_needs_no_review_for_the_rounding_of_another`

# After an upgrade, plain contracts could not run again

- **Found by:** a model-run comparison of the plans of 0.4.0 with the current ones.
- **Symptom:** 7 of 15 example contracts exceeded their stored flows. No release had this bug.
- **Cause:** A join column gains `group` if the result groups by the other side, and any gained use refused a run.
- **Fix:** An approved contract may gain `group` or `aggregate` on a `join` column, if the policy allows that at each
  permit. A first decision needs every use to be listed.
- **Cost:** A contract that gains `output`, as one example does, or that is still undecided, must be submitted again.
- **Test:**
  `tests/simulation/alliance/test_conditions.py::test_join_column_of_an_earlier_approval_may_gain_an_allowed_use`
- **Failed attempts:** None.

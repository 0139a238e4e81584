# A `reject` rule missed a Boolean, a rounded number and a time

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `== 1` passed `true`, and 1.4 under `$value::BIGINT`. `== "01:00:00"` passed `01:00` and `1 hour`.
- **Cause:** The readings of a parameter lacked these conversions.
- **Fix:** A Boolean is also read as a number. A time that may equal a literal goes to review, as does a number whose match
  depends on the rounding of a direct cast. Other SQL, such as `$value - 1`, can still compute any value, so a rule on
  parameters needs reviewed SQL.
- **Cost:** More reviews.
- **Test:** `tests/unit/policy/test_conditions.py::test_reject_rule_binds_a_converted_value`
- **Failed attempts:** Rejected without building it: rounding every number sends 0.7 to review under `rate < 1`.

# A rule with `duration`, a Boolean branch or `size` stopped approving

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** `... <= duration("720h")`, `has(p) ? p <= 30 : true` with 1, and `size(p) <= 10` with `"0000000010"` went to
  review. 0.4.0 approved them.
- **Cause:** Every literal in a term counted as a value that the SQL may read for its parameter.
- **Fix:** The argument of `duration`, the bound after `size(...)`, and a Boolean branch of a `has(...) ? :` that is a whole
  term do not count.
- **Cost:** None. A Boolean branch of any other conditional still counts.
- **Test:** `tests/unit/policy/test_conditions.py::test_literal_that_is_not_compared_with_a_parameter_is_no_reading`
- **Failed attempts:** Rejected without building it: ignoring every branch. In `p != (a ? true : false)`, it is compared.

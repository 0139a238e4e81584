# One officer hid a `reject` rule by changing `approve` to `review`

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** A rejected contract with shared join keys became approvable.
- **Cause:** A `review` rule matches functions and join keys that an `approve` rule does not.
- **Fix:** That change is compared like a new `review` rule.
- **Cost:** More changes need a second officer.
- **Test:** `tests/unit/policy/test_tightening.py::test_review_in_place_of_approve_is_a_loosening_before_a_reject_rule`
- **Failed attempts:** None.

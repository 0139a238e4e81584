# `max_items` did not limit comma-separated text

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** A template for two names delivered 60 customers.
- **Cause:** Text counted as one item, and `IN $text` tests for a substring.
- **Fix:** Text does not meet `max_items`.
- **Cost:** One name must be passed as a list.
- **Test:** `tests/unit/policy/test_conditions.py::test_text_does_not_meet_max_items`
- **Failed attempts:** None.

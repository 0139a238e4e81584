# One officer disabled a `reject` rule by adding another before it

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** The new rule failed, so a suspended result was delivered.
- **Cause:** Every new `reject` rule counted as tightening, but a failure means review.
- **Fix:** A new rule that may fail must hide no later restriction. An allow-list of tokens decides whether it may fail.
- **Cost:** More changes need a second officer.
- **Test:** `tests/unit/policy/test_tightening.py::test_tightening_gives_no_contract_a_weaker_outcome`
- **Failed attempts:** None.

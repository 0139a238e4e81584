# One officer admitted more safe forms by listing `join`

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** `[output]` became `[output, join]`, and a rule approved what had needed two officers.
- **Cause:** The comparison let `output` include `join`, and the safe form does not. A new subject had the same effect.
- **Fix:** Both use the same functions.
- **Cost:** More changes need a second officer.
- **Test:** `tests/unit/policy/test_tightening.py::test_limit_that_admits_more_safe_forms_is_a_loosening`
- **Failed attempts:** None.

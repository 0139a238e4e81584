# `omit_small_groups` dropped large groups of mostly zeros

- **Found by:** a model-run test of SQL results.
- **Symptom:** A run that officers had approved lacked two of three groups of 300.
- **Cause:** The filter always used the size under `strict_groups`.
- **Fix:** The escrow binds `strict_groups`, and the filter uses the same size as the check.
- **Cost:** None.
- **Test:** `tests/integration/consent/test_thresholds.py::test_omit_small_groups_is_strict_only_under_a_rule`
- **Failed attempts:** None.

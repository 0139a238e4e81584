# `allow_join_keys: no` in a policy disabled its member for good

- **Found by:** a model-run test of the clients.
- **Symptom:** Every policy request failed with an internal error, and the member served no catalog.
- **Cause:** Documents were converted without checking Boolean fields, so a version was stored that no node could
  decode.
- **Fix:** A Boolean field accepts true, yes, on and 1, or their opposites, and refuses anything else. A policy is
  decoded before it is stored. A stored flag is read as written, or at its stricter value if that is unclear.
- **Cost:** None.
- **Test:** `tests/unit/contracts/test_written_values.py::test_flag_is_a_boolean_in_each_spelling`,
  `tests/unit/contracts/test_written_values.py::test_stored_policy_with_a_non_boolean_flag_is_readable`
- **Failed attempts:** None.

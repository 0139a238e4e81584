# The metadata of a nested field reached the recipient

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A function delivered rows in the metadata of a struct's field, where no condition saw them.
- **Cause:** Only the metadata of columns was removed.
- **Fix:** It is removed at every depth, outside the function's process.
- **Cost:** None.
- **Test:** `tests/integration/engine/test_condition_order.py::test_function_result_has_no_nested_metadata`
- **Failed attempts:** None.

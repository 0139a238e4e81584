# Under SQLAlchemy 1.4, a long `in_` list with None exceeded the parameter limit

- **Found by:** a run of the dialect's tests under SQLAlchemy 1.4.54.
- **Symptom:** 22 tests of lists with None failed: all with 600 items, and short ones of times, bytes and large unsigned integers.
- **Cause:** That release gives each item of such a list its own parameter, which bypassed the dialect's handling of lists.
- **Fix:** The compiler merges them into one expanding parameter. That reads their values, so the dialect caches no statement under 1.4.
- **Cost:** Under 1.4, each execution compiles its statement.
- **Test:** `tests/integration/api/test_driver_values.py::test_list_with_a_parameter_per_item_is_merged_without_a_cache`

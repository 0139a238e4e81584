# `fetch_polars` failed on a repeated column name

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `SELECT a.id, b.id` raised Polars' `DuplicateError`.
- **Cause:** Polars needs unique names.
- **Fix:** A repeated name gets `_2`, as in a CSV header.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_nested_and_encoded_values.py::test_repeated_result_names_get_a_suffix_in_polars`
- **Failed attempts:** None.

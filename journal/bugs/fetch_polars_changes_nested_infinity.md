# `fetch_polars` changed an infinite `TIMESTAMP_S` inside a list, struct or map

- **Found by:** a model-run review of the code, and reproduced on running nodes.
- **Symptom:** The value became a time in 1969 or 1970.
- **Cause:** Polars ignores the overflow to milliseconds, and only top-level columns were checked.
- **Fix:** Nested values are checked too, and the column is refused by name.
- **Cost:** Not measured.
- **Test:** `tests/unit/api/test_outputs.py::test_value_that_polars_cannot_hold_is_refused`
- **Failed attempts:** None.

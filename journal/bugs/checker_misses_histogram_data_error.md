# The comparison of generated queries took an error of a value for a defect

- **Found by:** generated queries, seed 210001499.
- **Symptom:** A run that saves a step failed with `Binder Error: Histogram bin entry cannot be NULL`.
- **Cause:** The test, not the product. A saved step is computed in full, and one DuckDB database fails on that step too, as
  it does on the whole query without its optimizer. DuckDB raises this error for a row, but the checker accepted no `Binder
  Error`.
- **Fix:** The checker knows this one message. It still requires the reference to fail as well.
- **Cost:** None.
- **Test:** `tests/differential/test_checker.py::test_null_histogram_bin_is_accepted_only_if_a_row_has_it`
- **Failed attempts:** None.

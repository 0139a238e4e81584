# A CSV load succeeded without the rows after its last scan boundary

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 266,667 of 500,000 rows loaded if a malformed line followed byte 8,000,000. A valid file with a quoted
  line break there lost rows too.
- **Cause:** DuckDB's parallel reader can skip a range without an error, and the load compared only two counts of that
  reader.
- **Fix:** Python's `csv` module validates and counts every row, and DuckDB must find the same number. A file with
  quoted line breaks, or with a differing count, is read by one thread.
- **Cost:** One more pass over each CSV file, in Python. [The measurement](../fix-costs.md) has the time.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_malformed_line_after_a_scan_boundary_is_refused`,
  `tests/unit/loading/test_complete_rows.py::test_quoted_line_break_at_a_scan_boundary_loses_no_row`,
  `tests/unit/loading/test_complete_rows.py::test_preallocated_file_is_refused`
- **Failed attempts:** None.

# Rows of over 32 kB were refused

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 8,000 rows of 40 kB exceeded the size limit of a part.
- **Cause:** A batch of 8,192 rows was never divided.
- **Fix:** A batch is halved until it fits.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_complete_rows.py::test_wide_rows_are_divided_among_parts`
- **Failed attempts:** None.

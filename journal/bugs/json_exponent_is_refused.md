# JSON numbers such as `1e3` were refused

- **Found by:** a model-run test of JSON Lines.
- **Symptom:** `1e3` and `12E+2` were "not a number", and `1.5e20` was said to be rounded by a spreadsheet.
- **Cause:** JSON numbers were classified like CSV cells, where such text may be a code.
- **Fix:** In a column of JSON numbers, each form that is no plain number counts as one with an exponent. The checks of exactness remain, so `125e-2` is no `BIGINT`.
- **Cost:** None: only the column's profile changes.
- **Test:** `tests/unit/loading/test_file_sets.py`, `test_json_number_*`.

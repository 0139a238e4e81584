# Text beyond a float's range loaded as infinity, and a short compact date shifted

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** 1.0e+45 as `FLOAT` was infinite, and 1.0e-60 zero. `50101` with `%y%m%d` was 2050-10-01.
- **Cause:** DuckDB's cast saturates, and `strptime` accepts fields of one digit.
- **Fix:** Both are refused.
- **Cost:** Two more casts for each such number; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_text_that_its_type_would_change_is_refused`
- **Failed attempts:** None.

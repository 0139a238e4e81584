# Writing a part turned 1,200 hours into 50 days, and dropped the offset of a `TIMETZ`

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** Filters on the hours, or on equality with the time, missed the row.
- **Cause:** Parquet stores 32 bits of milliseconds, and no offset.
- **Fix:** Such intervals and times are refused. An Arrow duration, which does not distinguish days from hours, still
  loads.
- **Cost:** Such columns must be declared as `VARCHAR`, or converted.
- **Test:** `tests/unit/loading/test_exact_values.py::test_text_that_its_type_would_change_is_refused`,
  `tests/unit/loading/test_exact_values.py::test_column_that_its_export_would_change_is_refused`
- **Failed attempts:** The PostgreSQL source discarded the first fix's refusal, so the whole column loaded as NULL. A
  model-run test of the fix found that.

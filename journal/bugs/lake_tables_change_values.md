# Delta and Iceberg tables loaded with other values than their files

- **Found by:** model-run tests of tables and of assumptions about libraries.
- **Symptom:** A corrupt page loaded as another number, and a date of Spark's legacy calendar two days early. In Iceberg, the INT96
  time 9999-12-31 became 1816-03-29, a NULL list of structs became `[]`, and a renamed field in a map of lists got another field's
  value. The search for similar cases found truncated nanoseconds in both, and in Delta a column `V` that loaded as NULL in `v`.
- **Cause:** The libraries' streams were trusted. PyIceberg 0.12 rebuilds lists of structs without their validity, and casts deeper
  levels by name.
- **Fix:** `lake_checks.py` examines each data file before the library reads it, and refuses the table only if such a value or
  schema change is present. The manual now passes a catalog's `metadata_location`, since a stream cannot be checked.
- **Cost:** A remote table is downloaded twice. A refused value may be in a deleted row or in a column that the load omits.
- **Test:** `tests/unit/loading/test_lake_tables.py`, `tests/unit/loading/test_source_equivalence.py`
- **Failed attempts:** None. Reading the files directly would mean implementing deletion vectors and column mappings again.

# Times that fastparquet wrote loaded as other values

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** With `has_nulls=False`, NaT became a date in 1677. INT96 times lost their zone, and durations became
  `TIME`.
- **Cause:** Only the file's pandas metadata states these meanings.
- **Fix:** The client restores them from that metadata. The HTTP API refuses the unconverted part.
- **Cost:** One more scan of a required timestamp column from pandas. A table that holds such a column in the wrong type
  must be replaced before an append.
- **Test:** `tests/unit/loading/test_foreign_exports.py::test_pandas_metadata_gives_times_their_meaning`
- **Failed attempts:** The first fix also trusted the metadata in files that Arrow wrote. A model-run test found it outdated there.

# Categorical durations in Parquet loaded as integers

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 90 seconds became the `BIGINT` 90000000.
- **Cause:** Only the writer's Arrow schema has the type, and Arrow's reader does not restore it.
- **Fix:** The client casts the column to that type. The HTTP API refuses the unconverted part.
- **Cost:** None expected; not measured.
- **Test:**
  `tests/unit/loading/test_nested_and_encoded_values.py::test_categorical_durations_in_parquet_keep_their_unit`
- **Failed attempts:** None.

# PostgreSQL's highest timestamp wrapped around

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 294276-12-31 loaded as a year before Christ.
- **Cause:** The driver adds the difference of the epochs without an overflow check.
- **Fix:** The query fails on a time after the year 294246, as it does on infinity.
- **Cost:** None expected; not measured.
- **Test:** `tests/integration/loading/test_postgres.py::test_timestamp_beyond_the_range_of_arrow_is_refused`
- **Failed attempts:** None.

# Dates in Spark's legacy calendar were shifted

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 0001-01-01 loaded two days early. The test files have Spark's footer keys, but were written by pyarrow.
- **Cause:** The footer's calendar was ignored.
- **Fix:** Dates before 1582-10-15 are converted. Old timestamps and nested dates are refused; a timestamp's offset
  depends on the writer's time zone database.
- **Cost:** The date and time columns of such a file are read twice more; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_julian_dates_of_spark_keep_their_day`
- **Failed attempts:** None.

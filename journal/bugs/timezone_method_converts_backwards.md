# `zone.timezone(t)` converted in the opposite direction

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** Under `--time-zone`, it stored another instant than `timezone(zone, t)`. 0.4.0 refused it.
- **Cause:** The parser takes the receiver for a schema, so the call had one argument and did not count as a conversion.
- **Fix:** A call with one argument is a conversion if it returns a timestamp.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_option_scope.py::test_timezone_method_of_a_column_reads_the_local_time_as_written`
- **Failed attempts:** None.

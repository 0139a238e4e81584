# A function's rows lost the time of day

- **Found by:** a model-run test of an owner's limits and functions.
- **Symptom:** A timestamp after a date was delivered as a date.
- **Cause:** Arrow converts all Python values to the type of the first.
- **Fix:** Inferred dates and times, also nested ones, must all be of that type. Otherwise the run is refused.
- **Cost:** One more pass over such columns; not measured.
- **Test:** `tests/unit/columnar/test_inferred_times.py::test_values_that_the_inferred_type_would_change_are_refused`
- **Failed attempts:** None.

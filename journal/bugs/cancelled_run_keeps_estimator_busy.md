# A cancelled run's estimate kept its worker

- **Found by:** a model-run test of limits and overload.
- **Symptom:** After two runs with a slow filter were cancelled, two estimators still used a core each, and the analyst's
  next run waited.
- **Cause:** A reset cancelled a stream's scans, but not the work before them.
- **Fix:** It also cancels the estimate, and the collection of the owner's own keys.
- **Cost:** Not measured.
- **Test:** `tests/integration/engine/test_fairness.py::test_reset_of_a_stream_cancels_its_preparation`
- **Failed attempts:** None.

# An empty result with a UNION column crashed the client

- **Found by:** a model-run test of the clients.
- **Symptom:** `fetch` and `iter_batches` raised `ArrowNotImplementedError`.
- **Cause:** Arrow cannot build a union from Python values, even from none.
- **Fix:** The empty batch consists of null arrays of length 0.
- **Cost:** None.
- **Test:** `tests/unit/api/test_outputs.py::test_empty_result_with_unions_is_one_empty_batch`
- **Failed attempts:** None.

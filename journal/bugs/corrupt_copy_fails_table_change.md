# One damaged copy of a part failed an append or a deletion

- **Found by:** a model-run test of table upkeep.
- **Symptom:** The command exited with 1, although two nodes had good copies.
- **Cause:** The client did not know the node's error code, and ignored its status 503.
- **Fix:** The client retries every 503 with an unknown code.
- **Cost:** None.
- **Test:** `tests/unit/api/test_unknown_errors.py`
- **Failed attempts:** None.

# A paused escrow node hung a staged run

- **Found by:** a model-run test of races and partial failures.
- **Symptom:** The run stayed `running` until the node resumed.
- **Cause:** A stream with a single candidate node was never watched for a stall.
- **Fix:** Such a stream fails after 4 s of silence, and the run does without that node.
- **Cost:** None.
- **Test:** `tests/unit/escrow/test_single_stream.py`
- **Failed attempts:** None.

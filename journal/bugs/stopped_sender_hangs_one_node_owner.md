# A stopped sender of a one-node owner hung its runs

- **Found by:** a model-run stress test.
- **Symptom:** The run stayed `running`.
- **Cause:** A stream with a single candidate node was never watched for a stall.
- **Fix:** It fails after a stall of 5 s. The retry opens a connection, at which the owner replaces its sender.
- **Cost:** That run waits about 6 s.
- **Test:** `tests/unit/escrow/test_single_stream.py`
- **Failed attempts:** None.

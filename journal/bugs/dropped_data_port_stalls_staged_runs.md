# One escrow data port that dropped packets delayed every staged run

- **Found by:** a model-run test of races and partial failures.
- **Symptom:** Runs of 0.2 s took 30 to over 70 s.
- **Cause:** A stream with a single candidate node was never watched, and a staged run included nodes with a stalled
  data path.
- **Fix:** Such a stream fails after 4 s of silence, and later runs omit the node while its path is stalled.
- **Cost:** None.
- **Test:** `tests/unit/escrow/test_single_stream.py`
- **Failed attempts:** None.

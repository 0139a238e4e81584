# A repeated resize kept an output that lacked later loads

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After an interruption, the old node acknowledged a load. The repeated command exited with 0, and the new nodes had
  10 of 15 rows. Fresh copies of the old directories, or an empty output directory, had the same effect.
- **Cause:** An existing output skipped every check, and the old nodes were disabled only after it appeared.
- **Fix:** The old nodes are disabled before the output gets its name. `resize.json` in the output has the boot hash and last
  sequence of each old ledger. A repetition keeps an output only if they still match, builds a partial one again, and refuses a
  finished one.
- **Cost:** Each old ledger is opened and verified once more; not timed.
- **Test:** `tests/unit/node/test_resize.py`
- **Failed attempts:** None. Reordering alone was rejected: it does not cover copies, nor a majority that starts after the first
  node was disabled.

# After one change under a wrong clock, retention deleted parts that an undo then restored

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Hours after a replacement, `table undo` succeeded, and every run on the table was then refused as `input_unavailable`.
- **Cause:** Retention found the version at the start of its period by record time. One version with a wrong time could take
  that role from the version that had really been current.
- **Fix:** Retention and purges use the predecessor, by number, of every version of the period. An undo is refused if a part
  that it would restore is deleted.
- **Cost:** A retention pass with old unused parts lists the period's catalog versions. Not measured. A replacement that itself ran
  under a wrong clock is still retained from the time that it recorded.
- **Test:** `tests/simulation/tables/test_wrong_clocks.py`
- **Failed attempts:** Finding those predecessors by gaps in the merged list missed one that directly follows a version
  from the far future.

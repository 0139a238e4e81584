# A replacement that had timed out later removed acknowledged loads

- **Found by:** a model-run test of table changes.
- **Symptom:** After a paused node resumed, the table had only the rows of the failed load.
- **Cause:** The node proposed the replacement again on top of every later catalog version.
- **Fix:** The request names the snapshot that it replaces, and is refused as `stale_request` if that has changed. A
  client that is still waiting repeats it with the current snapshot.
- **Cost:** One more request per replacement; a new optional request field and error code.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_late_replacement_does_not_remove_a_later_load`
- **Failed attempts:** None.

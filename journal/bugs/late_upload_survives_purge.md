# The hedged copy of an upload was stored after its rows were purged

- **Found by:** a model-run test of table changes.
- **Symptom:** Every node kept the erased row for 33 days.
- **Cause:** A purge deleted only the uploads that were recorded when it was planned.
- **Fix:** A part names the catalog version under which it was begun. A purge covers all earlier parts with its columns,
  and lists them after its commit. A part that is recorded later finds the purge, and is deleted. So is one whose client
  has gone.
- **Cost:** Two ledger reads per part.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_upload_that_is_validated_during_a_purge_is_removed`
- **Failed attempts:** None.

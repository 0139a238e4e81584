# A part whose record a backup had omitted was never deleted

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Its file survived a purge and the retention period.
- **Cause:** Both listed only the `part/` records.
- **Fix:** A purge also deletes the parts that its table's snapshots name. Retention also considers each blob without an expiry.
- **Cost:** Retention lists the open blobs. Not measured.
- **Test:** `tests/simulation/tables/test_lost_snapshots.py::test_part_whose_record_is_lost_is_still_deleted`
- **Failed attempts:** None.

# After the loss of most disks, one missing snapshot made every table unusable

- **Found by:** a model-run simulation of the operator's recovery.
- **Symptom:** After `end-recovery`, every listing failed with "snapshot does not exist".
- **Cause:** The only surviving replica had missed one load, but had a later catalog version that named it.
- **Fix:** Such a table is omitted from listings, refuses appends and reads, and can be replaced or dropped.
- **Cost:** None.
- **Test:** `tests/simulation/tables/test_restoring.py::test_lost_snapshot_disables_only_its_own_table`
- **Failed attempts:** None.

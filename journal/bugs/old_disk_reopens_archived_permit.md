# A node with an old disk listed an archived permit as open

- **Found by:** a model-run review of a simulator scenario.
- **Symptom:** After a restore, the node voted while it still listed a permit that had been closed and archived. Its
  next pass over the archive closed it.
- **Cause:** At its start, the node restored only the first archive file that a lookup lacked, and a lookup can need
  several. The scenario missed this because its old disk had not synced the permit.
- **Fix:** The start restores every file that the lookup needs. The scenario syncs all disks first.
- **Cost:** None.
- **Test:** `tests/simulation/ledger/test_archive.py::test_scenario_has_no_violation[restore_disk_with_open_permit]`
- **Failed attempts:** None.

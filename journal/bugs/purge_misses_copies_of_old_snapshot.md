# A purge left the escrow's step and cells of rows that were deleted over 35 days earlier

- **Found by:** a model-run test of loading and table upkeep.
- **Symptom:** It reported no deleted step.
- **Cause:** It named only the snapshots of the last 35 days, but a copy can outlast its run by 30 more.
- **Fix:** It also names the table's snapshots of those 30 days.
- **Cost:** A purge reads more catalog versions. Not measured.
- **Test:** `tests/simulation/tables/test_upkeep.py::test_purge_names_a_snapshot_whose_copies_outlast_its_parts`
- **Failed attempts:** None.

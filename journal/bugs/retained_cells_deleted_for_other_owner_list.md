# Intact retained cells were deleted as damaged

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** Runs that alternate between two lists of owners stored their cells again each time.
- **Cause:** Cells were matched by column name, but their key depends on the united type too.
- **Fix:** A cell set states its columns' types, and serves only those. Sets of 0.4.0 state none and so serve no run, since its
  scans could lose rows. They are listed, expire and are deleted as before.
- **Cost:** The descriptor has one more field. Owners send every cell once more after the upgrade.
- **Test:** `tests/integration/engine/test_cells.py::test_cells_of_another_type_are_sent_again_and_stay_usable`
- **Failed attempts:** None.

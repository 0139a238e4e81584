# With retained inputs, a valid run failed

- **Found by:** a model-run test of the data plane.
- **Symptom:** A cast failed on rows with a NULL join key, which a fresh release omits.
- **Cause:** A selection of cells left inferred NULL tests to the escrow, and only stages applied them.
- **Fix:** The owner applies every inferred term to its selection.
- **Cost:** A part with NULL join keys is read again for each selection, and its cell set is not complete; not measured.
- **Test:** `tests/integration/escrow/test_reused_rows.py::test_retained_rows_without_a_join_key_are_not_evaluated`
- **Failed attempts:** None.

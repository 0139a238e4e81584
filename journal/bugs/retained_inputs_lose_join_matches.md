# With retained inputs, a join lost matches between banks

- **Found by:** a model-run test of the data plane.
- **Symptom:** The key check of an owner-local join passed on a row that the owner's own keys omit.
- **Cause:** A selection of cells left inferred NULL tests to the escrow, and only stages applied them.
- **Fix:** The owner applies every inferred term to its selection.
- **Cost:** A part with NULL join keys is read again for each selection, and its cell set is not complete; not measured.
- **Test:** `tests/integration/escrow/test_reused_rows.py::test_key_check_sees_only_the_rows_of_a_fresh_release`
- **Failed attempts:** None.

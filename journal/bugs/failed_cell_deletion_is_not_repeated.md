# A failed deletion of retained cells was not repeated

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After an I/O error during a purge, the encrypted file stayed until the node restarted.
- **Cause:** The node tried once, in the background.
- **Fix:** It tries again every minute.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_erasure_faults.py::test_failed_deletion_of_cells_is_repeated`
- **Failed attempts:** None.

# Repeating a load of an earlier release failed as "another load"

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The error invited a second load under a new key.
- **Cause:** Releases encode the same rows differently, and loads were compared by checksums.
- **Fix:** If the checksums differ and the row counts match, the node compares the uploaded rows with those that the
  table has from that load.
- **Cost:** Such a repetition reads the rows of the load.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_key_is_shared_by_admins_and_independent_of_the_encoding`
- **Failed attempts:** None.

# Repeating a load with its file and key failed as "another load"

- **Found by:** a model-run test of table changes.
- **Symptom:** The error invited a second load under a new key.
- **Cause:** Loads were compared by the checksums of their parts, whose encoding depends on the table's state.
- **Fix:** If the checksums differ and the row counts match, the node compares the uploaded rows with those that the
  table has from that load.
- **Cost:** Such a repetition reads the rows of the load.
- **Test:**
  `tests/simulation/tables/test_late_changes.py::test_key_is_shared_by_admins_and_independent_of_the_encoding`,
  `tests/integration/api/test_request_outcomes.py::test_repeated_load_is_recognized_after_its_encoding_has_changed`
- **Failed attempts:** None.

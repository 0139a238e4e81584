# The editor dropped a misspelled owner

- **Found by:** a model-run test of the console.
- **Symptom:** A contract file with three owners gave a result over two.
- **Cause:** Only members of the roster had a checkbox.
- **Fix:** Every owner of the draft has one, so the node reports the name.
- **Cost:** None.
- **Test:**
  `tests/integration/console/test_changing_state.py::test_misspelled_owner_of_a_file_is_reported_after_an_edit`
- **Failed attempts:** None.

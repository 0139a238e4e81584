# `--output` made a private file readable by all

- **Found by:** a model-run test of the clients.
- **Symptom:** An existing file with mode 0600 had 0644 afterwards.
- **Cause:** A new file replaced it.
- **Fix:** The new file gets the mode, access control list and group of the one that it replaces.
- **Cost:** None.
- **Test:** `tests/unit/api/test_outputs.py::test_output_keeps_the_mode_of_the_file_that_it_replaces`
- **Failed attempts:** None.

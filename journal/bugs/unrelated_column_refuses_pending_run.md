# An added column that a contract did not read refused its run

- **Found by:** a model-run test of reuse.
- **Symptom:** The run ended as `input_unavailable` if that owner's names were in upper case.
- **Cause:** The check planned again with the owner's spelling, and compared names exactly.
- **Fix:** A union keeps its spellings, and column uses are compared without case.
- **Cost:** None.
- **Test:**
  `tests/integration/consent/test_catalog_changes.py::test_unread_column_is_harmless_although_owners_differ_in_spelling_and_type`
- **Failed attempts:** None.

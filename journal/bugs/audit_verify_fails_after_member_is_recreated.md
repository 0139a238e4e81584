# An intact export failed to verify after a member was created anew

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** With both member files, one set of signatures was invalid.
- **Cause:** The verifier kept one key per name.
- **Fix:** It tries each file of that name.
- **Cost:** None.
- **Test:** `tests/unit/audit/test_resealed_exports.py::test_member_that_was_created_anew_has_two_files`
- **Failed attempts:** None.

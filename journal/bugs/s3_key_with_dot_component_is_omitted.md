# An S3 prefix omitted keys with `/./`

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** `payments/./part.csv`, as an upload loop with `relpath` names it, was not loaded, without an error. 0.6.0 has this bug.
- **Cause:** The components `.` and `..` counted as hidden directories.
- **Fix:** Such a key is refused, like one with `//`.
- **Cost:** Such a prefix loads only after its objects are renamed.
- **Test:** `tests/unit/loading/test_file_selection.py::test_s3_key_with_a_dot_component_is_refused`
- **Failed attempts:** None.

# `audit verify` accepted added fields in the last line

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** An export with a record's fields in its seal was called intact.
- **Cause:** No hash covers that line, and unknown fields were ignored.
- **Fix:** The line must equal the encoding of its seal, except for white space.
- **Cost:** None.
- **Test:** `tests/unit/audit/test_resealed_exports.py::test_seal_line_holds_no_other_field`
- **Failed attempts:** None.

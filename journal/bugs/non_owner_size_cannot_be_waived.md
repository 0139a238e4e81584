# A non-owner could not waive its group size

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** A query outside the safe forms was rejected, with advice that is invalid for that form.
- **Cause:** The missing guard rejected the contract before its form was known.
- **Fix:** The guard is required only of a safe form. Any other needs the waiver.
- **Cost:** The form is checked before such a rejection.
- **Test:** `tests/integration/consent/test_group_size_setters.py`
- **Failed attempts:** None.

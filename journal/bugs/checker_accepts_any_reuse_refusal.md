# The differential checker accepted any refusal of a run whose saved step can fail

- **Found by:** a model's review of the checker.
- **Symptom:** A stub target's Binder Error, Out of Range Error or worker failure passed if the step had a Conversion Error.
- **Cause:** The checker did not compare the two errors.
- **Fix:** Their kinds must be equal. A node withholds the engine's message, so the target for running nodes repeats the
  saving run in process to get it, as it does for a plain run.
- **Cost:** None in the product.
- **Test:** `tests/differential/test_checker.py::test_reuse_refusal_is_accepted_only_if_the_step_has_its_kind`
- **Failed attempts:** None.

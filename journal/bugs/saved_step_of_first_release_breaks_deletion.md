# A saved step of release 0.1.0 was never deleted, and stopped the expiry of new steps

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Its file stayed despite a receipt, and every sweep failed.
- **Cause:** That release stored a step as one file, and the deletion expected a directory.
- **Fix:** It deletes either.
- **Cost:** None.
- **Test:** `tests/unit/escrow/test_step_files.py`
- **Failed attempts:** None.

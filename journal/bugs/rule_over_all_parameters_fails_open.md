# A rule that iterates over the parameters failed open

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** `contract.parameters.exists(k, contract.parameters[k] == 42)` did not reject the text `"42"`, and the protected row was delivered
  without an officer. 0.6.0 has this bug.
- **Cause:** A parameter had converted readings only in a term that names it.
- **Fix:** A term that uses the whole map applies to every parameter.
- **Cost:** None for other rules.
- **Test:** `tests/unit/policy/test_typed_readings.py`, with seven ways to select a parameter
- **Failed attempts:** None.

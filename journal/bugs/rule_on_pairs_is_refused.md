# A valid rule on pairs was refused

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** `[contract.requester, "read"] in [["bank_01", "read"], ["bank_03", "write"]]` was refused, because no member is named `write`. Release 0.6.0 accepts it.
- **Cause:** The new check of impossible names gave all items of a list one kind.
- **Fix:** If both sides of a comparison are lists with literals, they are tuples, whose items are not checked.
- **Test:** `tests/unit/policy/test_literals.py`

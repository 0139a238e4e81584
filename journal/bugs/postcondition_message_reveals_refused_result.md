# The requester's postconditions read a result that an owner refused

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 16 refusals, each quoting the first false statement, gave an exact balance.
- **Cause:** The contract's statements ran first, and `max_result_rows` last.
- **Fix:** The row limit comes first. The refusal is the same for each statement that is false or fails.
- **Cost:** With several postconditions, the message lists them all.
- **Test:** `tests/integration/engine/test_condition_order.py::test_refusal_does_not_depend_on_another_postcondition`
- **Failed attempts:** None.

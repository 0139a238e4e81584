# After a restore, a new contract was refused because a lost run had been cancelled

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A run with the lost run's idempotency key ended as `cancelled`.
- **Cause:** The run id derives from that key, and escrows remembered cancellations by run id alone.
- **Fix:** A cancellation also names its contract.
- **Cost:** One more field in that message.
- **Test:** `tests/simulation/alliance/test_after_restore.py::test_key_of_a_lost_cancelled_run_starts_a_new_run`
- **Failed attempts:** None.

# A run was refused for the bytes of its own first attempt

- **Found by:** a model-run test of the reservations under quotas. Release 0.6.0 passed.
- **Symptom:** The day's only run released 12 MB under a limit of 5 MB. The quota node restarted, the escrow's node was killed, and the retry was `quota_exceeded`.
  In the simulator, a window whose attempt had failed waited for its own bytes to expire, even without a restart of the quota node.
- **Cause:** That a run had begun was known only to the quota node's memory, while its bytes were in the ledger.
- **Fix:** The closed releases are also summed by run. A run with such bytes has begun, and a window waits only if other runs have used the limit.
  Once the run that may finish past the limit has ended, another takes its turn only if all the others together have used less than the limit.
- **Cost:** One counter per run of the last 24 hours. Each failover may let one more begun run finish.
- **Test:** `test_retry_is_not_stopped_by_its_own_bytes` in `tests/simulation/alliance/test_stale_replica.py`

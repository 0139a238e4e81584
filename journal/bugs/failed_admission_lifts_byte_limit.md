# A failed append left a run without its byte limit

- **Found by:** a model-run reading of the code, then reproduced in the simulator.
- **Symptom:** after the append of a `quota/` record failed, the retry was admitted without one. Such a run has no `max_released_bytes_per_day`, and other nodes do not count it.
- **Cause:** the run is counted in memory before the append, and that count was taken for its record.
- **Fix:** a counted run skips only the limits. It appends its record until the local replica has it.
- **Cost:** concurrent copies of a request each append the record.
- **Test:** `test_retry_after_a_failed_append_records_the_admission` in `tests/simulation/alliance/test_quota_waits.py`.

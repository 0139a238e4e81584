# An owner without disk space made a run repeat its releases until it expired

- **Found by:** a model-run test of limits and overload.
- **Symptom:** With 900 MiB free at an owner, one run logged 135 releases there and 45 complete ones at another owner in 45
  s. Its status said `outage`.
- **Cause:** The scanner reported a plain retryable error, and the driver repeated every retryable failure each second.
- **Fix:** The failure has its own code. If a majority of the owner's nodes reports it, the status says `disk`, the driver
  waits 5, 15, 45 and 135 s, and the fifth failure refuses the run. `RetryPolicy` classifies every failed attempt.
- **Cost:** A run can resume up to 135 s after the space has returned. New wait reasons: `disk` and `retry`.
- **Test:** `tests/simulation/alliance/test_retries.py::test_owner_without_disk_space_is_asked_only_a_few_times`
- **Failed attempts:** None.

# A queued run read a saved step after its retention

- **Found by:** a model-run review of the code, then reproduced in the simulator.
- **Symptom:** A run that waited for admission, memory or a worker delivered a result from a step that had expired meanwhile.
- **Cause:** Only the search for steps checked the expiry. A permit covers the origin's validity plus its retention, and the sweep
  runs once a minute.
- **Fix:** The run checks again after admission, before each task and job, and after the final job. It then recomputes from fresh
  releases.
- **Cost:** A job during which the step expires is computed again. One that is already with the engine may still read the step,
  but its output is discarded.
- **Test:** `tests/simulation/alliance/test_step_retention.py::test_queued_run_recomputes_a_step_that_expires`
- **Failed attempts:** A model-run test of the fix found that the discarded result stayed on disk, unknown to any revocation. It
  is now deleted (`test_result_from_an_expired_step_is_deleted`).

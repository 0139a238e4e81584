# A lookup waited for the whole of a long run that saved a step

- **Found by:** a model-run test of saved steps.
- **Symptom:** A one-row lookup was still pending after 60 s, because a long run would save a step of the same table.
- **Cause:** The wait for that step had no timeout.
- **Fix:** It ends after 5 s, or 30 s for a run that saves steps itself. The run then computes from fresh releases.
- **Cost:** Concurrent long runs may each compute, and save, the same step.
- **Test:** `tests/simulation/alliance/test_fairness.py::test_run_does_not_wait_for_an_endless_run_that_saves_its_step`
- **Failed attempts:** None.

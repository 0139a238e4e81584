# Other contracts' saved steps got a lookup refused

- **Found by:** a model-run test of saved steps.
- **Symptom:** With 88 steps that each list 4,000 accounts, a one-account lookup was refused with "planning the SQL takes
  more than 20 s".
- **Cause:** A failure of the search for reusable steps ended the run.
- **Fix:** The run is computed without the steps, and the search starts no further batch after 20 s. A failed plan for stages
  likewise leaves one job.
- **Cost:** Such a search still takes up to 20 s of a planner's time before the run starts.
- **Test:** `tests/simulation/alliance/test_retries.py::test_failure_of_an_optional_plan_does_not_refuse_the_run`
- **Failed attempts:** None.

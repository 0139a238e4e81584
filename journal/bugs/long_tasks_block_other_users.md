# One user's long tasks blocked all loads, purges and tokenized fetches

- **Found by:** a model-run test of the clients, with four slow CSV frames.
- **Symptom:** Other users' calls timed out while four tasks ran. A faster CSV reader removed that trigger, but any long task had the same effect.
- **Cause:** All tasks queued for the four task workers under one empty requester, so the pool's exemption of the two largest shares never applied.
- **Fix:** A request's tasks queue under its user. Tasks are not preempted, since they change files.
- **Remains:** Three users who each keep four workers busy make a fourth wait for a task to end.
- **Cost:** Up to 12 task workers instead of 4.
- **Test:** `test_fairness.py::test_long_tasks_of_one_user_do_not_block_those_of_another`

# A run that one node listed did not exist at another

- **Found by:** the simulator's scenario of windows under faults, at seeds 4 and 33. It was not shown on running nodes.
- **Symptom:** `iter_runs` yielded a window's run, whose status then raised "does not exist".
- **Cause:** The node that decides a run's record drives it at once, and appends the record meanwhile. The driver wrote the run's slot, and its
  recipients' index entries, first. A majority could then have those records and lack the run.
- **Fix:** Both writes include the run's record.
- **Cost:** One more record in two writes of a run, and no further round.
- **Test:** `tests/simulation/alliance/test_listed_runs.py`
- **Failed attempt:** Delaying only the submission's append did not show it, since the decision's background copy travels with the slot.

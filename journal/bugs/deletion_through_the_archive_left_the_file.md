# A node kept a deleted result if it learned of the deletion from the archive

- **Found by:** the short fault run, on an overloaded machine.
- **Symptom:** One node still had four results 90 s after the load, although receipts named them. The run's directory was not
  kept, so the cause below is the one that reproduces this symptom in the simulator.
- **Cause:** A listener on the deletion record removes the file. A node that has missed the record can receive it within an
  archive segment, which calls no listener. The file then stayed until the hourly sweep. So did one whose removal failed once.
  The fault run archives after 4 s. In production, the first case needs a node that lags for 30 days, or a wrong clock.
- **Fix:** Each new segment makes the node compare its files with the deletion records. A failed removal is repeated.
- **Cost:** One lookup per file for each segment, normally once a week.
- **Test:** `tests/simulation/tables/test_missed_deletions.py`
- **Failed attempts:** None.

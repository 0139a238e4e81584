# Under `max_running`, a series of purges stalled all runs

- **Found by:** a model-run test of consent.
- **Symptom:** With `max_running: 2` and a purge every 2 s at two owners, 22 to 31 runs ended in 40 s, and a run of an unchanged table took up to 43 s. 0.6.0 has this bug.
- **Cause:** A permit counts before its append. If a purge's guard refused that append, the permit kept its slot until the sweep, and its run met the next purge.
- **Fix:** The issuer discards such a permit, and sends `ReleaseRunningSlot` to the quota node. Then 354 runs were delivered, and the slowest of the unchanged table took 3.6 s, and 4.2 s in a repetition.
- **Cost:** One internal request for each refused append under that quota.
- **Test:** `test_permit_that_a_purge_refuses_occupies_no_running_slot`
- **Rejected:** Closing the permit: a copy of the request at another node may have been granted. Also waiting 0.15 s for the other owners' permits: one trial delivered 420, which was too little evidence for a delay.

# Appends, or an earlier purge, made a pinned snapshot unreadable

- **Found by:** a model-run test of runs that wait for an officer during 1,300 appends.
- **Symptom:** A scan that took longer than 250 appends never finished, and released its rows on every attempt. After any purge of the table, such a run was refused.
- **Cause:** A snapshot whose merged parts are deleted is read from temporary copies. Each pass of any node deleted all of them, in use or not.
  And a copy had the catalog version of its original, so a purge that had kept the original covered the copy.
- **Fix:** A node deletes its own copies after 30 minutes without a scan, and those of other nodes after a day. A copy has the version of
  the merged part from which it is written, which only a later purge covers.
- **Cost:** Copies stay for up to about two hours after their last scan, and for a day after their node's restart.
- **Test:** `tests/simulation/tables/test_pinned_snapshots.py`

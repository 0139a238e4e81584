# An exploding join got another analyst's run refused

- **Found by:** a model-run test of the executor at its limits.
- **Symptom:** A sorted cross join spilled until the disk was 512 MiB above its reserve. A run that had staged 92 MiB and wrote nothing more was refused with it.
- **Cause:** One pass of the supervisor stopped every activity with over 64 MiB.
- **Fix:** Only an activity that has written in the last 5 s is stopped. At the margin that is the largest, counting a requester's workers together, and the next
  follows after 2 s if the deletion has not sufficed. At the reserve itself, all that write are stopped.
- **Rejected:** Stopping the largest, growing or not, ends a job that has all its inputs, and the exploding join then fills that space too.
- **Remained:** Of two jobs that both write, [the larger was refused](larger_writer_refused_for_endless_job.md), although the smaller may be the endless one.
- **Cost:** One `statvfs` per check instead of one per activity.
- **Test:** `tests/unit/workers/test_disk_limits.py`

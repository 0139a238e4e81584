# A job that fits the disk was refused beside an endless one

- **Found by:** a model-run review of the sites that take load for a failure. 0.6.0 has it too.
- **Symptom:** A sort spills 840 MiB where 1,400 MiB are free. Another bank's exploding join started when it had written 60% of that. Both runs were refused for disk space.
- **Cause:** The supervisor stopped the larger writer, and the driver refuses a run once each node has reported a full disk. No size tells which of two writers is endless.
- **Fix:** If another large job or stream is writing, the largest job keeps its inputs, deletes its other files, and restarts once those writers have ended or been idle for 60 s.
  A job goes before a stream, which would release rows again. The sort now finishes after 50 s (33 s alone) with one release, and only the join is refused.
- **Cost:** An endless job on a busy node restarts up to four times before it is refused, and keeps its memory share while it waits. The four are per analyst and job timeout.
  A fifth collision, a collision with idle holders, and writers that reach the reserve itself still end the attempt.
- **Test:** `tests/unit/workers/test_disk_limits.py`, from `test_writer_that_fits_alone_outlasts_an_endless_job` on
- **Failed attempts:** With one restart per analyst, four jobs that each fit only alone did not all finish: the waiting ones restart together.
  Not built: refusing only at a node's second failure, since both runs would return after the same 60 s and collide again.

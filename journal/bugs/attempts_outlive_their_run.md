# Superseded and cancelled attempts kept computing

- **Found by:** a model-run test of the executor's limits.
- **Symptom:** A coordinating node that resumed after a pause computed the finished run again, for which the owner released 30 MiB more. A cancelled job ran on if the requester's node restarted.
- **Cause:** Only a refusal stopped a run's attempts, with messages that were sent once, from memory.
- **Fix:** A ready run also stops the escrow nodes that have not answered its driver. Every 15 s, an escrow node asks the requesters of its older jobs which runs have an outcome.
- **Cost:** One call per requester and escrow node every 15 s, while a job is older than that. Not timed.
- **Test:** `tests/simulation/alliance/test_ended_runs.py`
- **Failed attempts:** The requester's sweep of permits stopped those of finished runs. That passed in the simulator, where the requester crashed at once, but not on real nodes, where it restarted a second later.
  The likely reason is that a fence at the owners had closed the permit by then, without stopping the paused holder.

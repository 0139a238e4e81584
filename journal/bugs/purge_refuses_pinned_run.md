# A purge refused a pinned run that had released nothing

- **Found by:** a model-run test of the fix for a monitor's waiting windows.
- **Symptom:** A run waited for another bank's officer, in an escrow's queue, or for a byte quota. One owner purged a row, and the run was refused as `input_unavailable`.
- **Cause:** A slot had one pin, and no permit is granted on a purged snapshot.
- **Fix:** The owner decides a further pin for the slot, on its current snapshots, if its ledger shows that the first can serve no result: the purge is on a majority, each permit of the run
  is closed, none names a saved step, and the run has no release record of any kind. The permit then stalls instead of refusing, so the driver asks for the approval again.
  Only an attempt that names the new snapshots gets the new pin, and a later purge finds it by them. An escrow returns no result to a driver whose approvals name other snapshots, so the outcome's
  evidence matches its result. A window whose byte quota is exhausted gets no permit, so that no other owner releases for it.
- **Why P4 holds:** Every attempt reads one whole pin of each owner, a later pin has each load that the first had, and a run still has one outcome. `max_runs` holds because only one pin is ever released.
- **Cost:** None without a purge, except one local read per pinned table at each approval, and one of the result's record at the escrow. After a purge: two listings of the contract's audit records,
  a decision, and one more attempt.
- **Test:** `tests/simulation/alliance/test_purges_of_pinned_runs.py`. The simulator's checker now allows a second pin, only after a purge and before a release.
  It first missed a second pin after a precondition's outcome, a snapshot comparison or the reuse of a step. `test_second_pins.py` has a mutation for each.
- **Still refused:** A run for which the purging owner has released rows or an estimate, such as a window that started together with the one that took another owner's last bytes. One that attaches a run, or whose table was dropped.
  One whose owner [could still roll back to 0.6.0](purge_after_rollback_misses_second_pin.md), since a purge there would not stop an execution on the new pin.
  One with a permit that names a saved step, even if its attempt never had the other permits: the owner's ledger is then the same as after a result from that step, which has no release record.
  Ignoring such permits pins a finished run again (the mutation `IGNORE_ORIGINS`). A fix needs the escrow's statement that no attempt stored a result, and was not attempted. `test_second_pins.py` has the expected failure.
- **Remains:** An escrow of release 0.6.0, or a request that delegates the approvals, does not compare snapshots. If two drivers of one run straddle the purge, the outcome can then keep the earlier approval.
  The result is still that of the later pin; only the `complete_through` in its status can be too early.
- **Wrong guess:** A second pin was first rejected, as needing a proof that no permit of the first exists. Closed permits without a release suffice.

# With slow disks, the copies of a revocation kept each other from being recorded

- **Found by:** a model-run test of the changes of this release.
- **Symptom:** At 0.6 s per sync, `revoke` timed out after 30 s. No release had this bug.
- **Cause:** The copies' Paxos proposers retried after at most 0.4 s, which was less than one round, so each preempted
  the others.
- **Fix:** A preempted proposer waits for five of its own round times, or until the chosen record arrives. A node does
  not compete with its own running proposal.
- **Cost:** With three nodes, a revocation took 5 to 7 s at 0.6 s per sync, and 12 to 16 s at 1.2 s. At 2.2 s, two of
  three calls ended as pending after 30 s. Release 0.4.0 needs no consensus for it, and is about three times as fast on
  such disks.
- **Test:**
  `tests/simulation/alliance/test_late_requests.py::test_copies_of_a_revocation_are_acknowledged_despite_slow_syncs`
- **Failed attempts:** None.

# On overloaded nodes, a revocation stayed unrecorded for minutes

- **Found by:** a model-run fault run (`--duration 600 --seed 2718` on f1f9abe), while other work raised the load average above 350 on 32 cores.
- **Symptom:** Two `revoke` calls kept failing with "not known to be recorded" for over 180 s, although their members had a majority and
  acknowledged other revocations. Their repetitions were recorded within seconds of each other once ledger rounds were fast again.
- **Cause:** A slow request is repeated at every node, and each copy proposes the same write-once key until it is decided. Competing
  proposers waited at most 0.4 s. With rounds of about a second, each therefore preempted another before its accept round, and every repeated
  call added proposers. The nodes log no ballots, so this cause is inferred; the simulator shows the same stall.
- **Fix:** A preempted proposer waits for five of its round times, up to 15 s, or until the chosen record arrives.
- **Cost:** If the winning proposer fails, the others may wait longer. Simulated seconds until all proposers return, over 8 seeds:

  | One-way latency | Proposers | Before | After |
  |---|---|---|---|
  | 2 ms | 5 | 0.1 to 0.3 | 0.1 |
  | 2 ms | 20 | 0.2 to 0.5 | 0.1 |
  | 50 ms | 5 | 0.8 to 2.0 | 0.8 to 1.1 |
  | 400 ms | 5 | 208 to over 300 | 2.4 to 2.7 |
  | 400 ms | 20 | Over 300 | 2.5 to 2.8 |

- **Test:** `tests/simulation/ledger/test_contention.py::test_contended_key_is_decided_over_slow_links`
- **Failed attempts:** Scaling the random backoff with the round time took 8 to 22 s in the last row, or 27 to 62 s if each
  proposer measured its own rounds.

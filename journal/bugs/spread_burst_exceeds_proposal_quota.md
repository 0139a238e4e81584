# One client's burst exceeded max_proposals_per_hour

- **Found by:** a model-run test of consent under bursts.
- **Symptom:** Of 60 analyses that one client submitted at once to a member of five nodes, 22 to 28 were delivered under a limit of 10.
- **Cause:** Each node counted the admissions in its own replica. A single client reached that known race once it [spread its bursts](../submission-bursts.md).
- **Fix:** An admission needs [a reservation at the quota node](../quota-reservations.md). The same burst delivered 10 in three of three runs, and 10 with one URL.
- **Rejected:** keeping a client at one node, which would leave the race between several clients.
- **Cost:** Under this limit, one internal call per new run (not timed), and none without it. A reservation whose record is never stored counts for an hour at the quota node.
  Nodes of 0.6.0 reserve nothing, so the race remains until the member has upgraded.
- **Test:** `tests/simulation/alliance/test_concurrent_proposals.py`, with a mutation

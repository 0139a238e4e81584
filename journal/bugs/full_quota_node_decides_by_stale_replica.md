# A node with a full disk decided quotas and listings by its stale replica

- **Found by:** a model-run test of the reservations under quotas and of the index of hosted objects. Release 0.6.0 has neither, and passed.
- **Symptom:** With one full disk of three, every run waited under `max_running`, and an escrow refused runs for bytes that it had evicted.
  That node listed evicted results, and `hosted evict --requester` repeated there without end. In the simulator, 10 runs passed a byte quota for 3,
  the inbox kept a withdrawn review, and a revocation's preview omitted a contract that waited for a quota.
- **Cause:** A replica that cannot write stores no further record or closure, but its node answers at once, so it stayed the quota node. And `catch_up` hid its failures.
- **Fix:** A node whose ledger has a storage error grants no reservation, so the next node does. `catch_up` returns whether it succeeded; otherwise hosted objects and long
  lists of reviews come from a majority. The inbox omits what the majority has closed, and deferred reviews are listed like the others.
  Before a reservation refuses a run, the node reads the policy from a majority, since the limit may have been raised.
- **Cost:** On such a node, each listing or storage check reads all results from a majority, as in 0.6.0; concurrent ones share the scan. One more read per refusal and per preview.
- **Test:** `tests/simulation/alliance/test_stale_replica.py`
- **Rejected:** Moving the role on `is_impaired`. That includes a sync of 2 s, during which the replica is still current, and each move forgets the open reservations.
  Failing the listing would leave an admin whose profile names only that node without the eviction that frees its disk.

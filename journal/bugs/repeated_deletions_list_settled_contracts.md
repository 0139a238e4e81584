# Repeated deletions list the results of settled contracts

- **Found by:** py-spy, in the [20-minute fault run on ten cores](../long-fault-runs.md#ten-cores).
- **Symptom:** After broad revocations, listings by topic had about 13% of the busiest nodes' samples.
- **Causes:** An escrow made two majority listings for each contract of a deletion, also for its repetition a minute later, and for each further scope that covers it.
  Each repetition also started a reconciliation when its own requests ended, so one sweep caused several scans of all results.
- **Fix:** The escrow omits a contract if its replica already has that approver's withdrawal, and indexes no result of it. A result that this replica lacks is deleted when it arrives,
  as any late one is. A replica with a storage error omits nothing. The deletions of one sweep share one reconciliation.
- **Cost:** One counter in memory per stored result. A silent escrow can delay a sweep's reconciliation by 60 s.
- **Tests:** `test_repeated_deletion_lists_no_results_of_a_contract_that_has_none_left`, and `test_deletions_of_one_sweep_share_one_reconciliation` (1 instead of 5).
- **Rejected:** Catching up the replica, and then trusting its index for first deletions too. A catch-up reads up to 15 s of each peer's log, which costs more than two listings.

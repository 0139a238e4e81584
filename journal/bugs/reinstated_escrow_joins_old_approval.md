# A renewal added an escrow that the approval had left out

- **Found by:** the fault run, whose checker was then changed to accept it, and again by a model-run test of unconfirmed suspicions.
- **Symptom:** An officer approved a contract while one of its escrows was revoked. After a reinstatement and an unrelated policy change, a run
  released rows to that escrow.
- **Cause:** A renewal barred only the escrows that an earlier decision had named.
- **Fix:** A renewal also adds no escrow whose `escrow` or `counterparty` scope has ever been revoked (`list_barred_escrows`). That needs no clock and
  no new field, so it holds for stored approvals too. The checker exempts a revoked escrow only if no approval and no permit names it.
- **Found later,** by the rolling upgrade from 0.6.0: an approval to which that release had already added the escrow kept it. The first renewal after the upgrade now
  compares it with the contract's first decision (`drop_omitted_escrows`), which costs one ledger read per approval. A result that is stored at the dropped escrow is refused.
  `test_upgrade_drops_an_omitted_escrow_that_0_6_0_added` and the mutation `omitted_escrow_outlasts_upgrade` show it.
- **Cost:** If an escrow was revoked and reinstated before an approval, and is trusted only after it, that contract must be submitted again to use it.
- **Test:** `test_no_renewal_adds_an_escrow_that_a_revocation_omitted`, the mutation `omitted_escrow_added`, and two histories in `test_checker.py`.
- **Failed attempts:** None. A list of omitted escrows in the decision would be exact, but stored approvals lack it, and a node of version 6 would drop it.

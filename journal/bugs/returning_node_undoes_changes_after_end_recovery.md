# A node that `end-recovery` left behind undid changes that were acknowledged after the hold

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** When the node started again, the whole member lost a load, read a revocation as reinstated, and used an
  older policy.
- **Cause:** After a hold, sequence keys such as `policy/<n>` are used a second time. Recovery and anti-entropy merged
  both histories: under one key the older record won, and the highest number was current.
- **Fix:** Each cold start and each forced recovery writes a `history/` record that lists the boots that took part.
  Replicas exchange records and votes only within one history. A node from another one moves its ledger to `abandoned/`,
  and recovers as a replacement. A ledger of an earlier release is identified by its latest hold.
- **Cost:** The messages between a member's nodes changed. Changes that only the returning node had stay lost, as
  `end-recovery` warns. A ledger that 0.4.0 has already merged cannot be separated again. Speed was not measured.
- **Test:** `tests/integration/operations/test_histories.py::test_node_left_behind_keeps_its_files_and_undoes_nothing`,
  `tests/simulation/ledger/test_histories.py`
- **Failed attempts:** A waived node that was delayed could still join through a replacement, with records that it had
  meanwhile copied from the missing node. Only participants of a forced recovery admit another, and only until it ends.

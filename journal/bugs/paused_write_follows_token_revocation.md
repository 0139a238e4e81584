# A paused node completed a write after `token revoke` had returned

- **Found by:** a model-run review of [the earlier fix](revoked_token_completes_held_request.md).
- **Symptom:** A deletion, approval, policy or new token appeared after the revocation of the token that had requested it.
- **Cause:** Nothing ordered the write after its last token check against the revocation.
- **Fix:** The node stores an intent before that check, and commits it afterwards. The revocation aborts or completes each open
  intent of its token before it returns (`ledger/intents.py`).
- **Cost:** Two more ledger rounds and three more records per write of an officer or admin, including a revocation. One round and
  two records per submission. A revocation or sign-out needs a majority again after its 2 s wait, and otherwise fails with
  `unavailable`, although the token is revoked.
- **Test:** `tests/simulation/alliance/test_token_revocation.py`, `tests/faults/test_late_decisions.py`,
  `tests/unit/api/test_http.py::test_revocation_completes_the_write_that_a_stalled_node_has_authorized`. Pausing a real node
  under 16 writers missed the window in three of three tries without the fix, so that test was not kept.
- **Failed attempts:** Three designs were rejected before any code. A guard on the revocation's key lets the paused node's own
  replica keep the record or vote, which then spreads. Waiting for that node lets it block the revocation. Without the commit, the
  revocation would also complete writes whose token check had failed.
  The intents of submissions were undone once: a cut-off node can no longer vote for a run, so
  `test_submission_refused_after_a_roster_change_starts_no_run` never reached its race. That test now cuts the node off between its
  intent and its vote, and requires the vote in each run instead of in one of four.

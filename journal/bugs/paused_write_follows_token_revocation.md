# A paused node completed a write after `token revoke` had returned (open for submissions)

- **Found by:** a model-run review of [the earlier fix](revoked_token_completes_held_request.md).
- **Symptom:** A deletion, approval, policy or new token appeared after the revocation of the token that had requested it.
- **Cause:** Nothing ordered the write after its last token check against the revocation.
- **Fix:** The node stores an intent before that check, and commits it afterwards. The revocation aborts or completes each open
  intent of its token before it returns (`ledger/intents.py`).
- **Cost:** Two more ledger rounds and three more records per write of an officer or admin, including a revocation.
  A revocation or sign-out needs a majority again after its 2 s wait, and otherwise fails with
  `unavailable`, although the token is revoked.
- **Test:** `tests/simulation/alliance/test_token_revocation.py`,
  `tests/unit/api/test_http.py::test_revocation_completes_the_write_that_a_stalled_node_has_authorized`. Pausing a real node
  under 16 writers missed the window in three of three tries without the fix, so that test was not kept.
- **Failed attempts:** Three designs were rejected before any code. A guard on the revocation's key lets the paused node's own
  replica keep the record or vote, which then spreads. Waiting for that node lets it block the revocation. Without the commit, the
  revocation would also complete writes whose token check had failed.
  Submissions had intents too, which closed their race in the simulator. A cut-off node could then no longer vote for a run, so
  `test_submission_refused_after_a_roster_change_starts_no_run` never reached its race. That part was undone: it cost each analysis a
  ledger round, and a late run still needs its approvals and a valid token for its result. Its test is an expected failure.

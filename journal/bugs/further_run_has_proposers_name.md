# A further run of an ordinary contract had its proposer's name

- **Found by:** a model-run test of the fix for the users of standing contracts.
- **Symptom:** A recipient started another run of a colleague's contract. A rule that rejects that user did not apply, and each owner's audit records named the proposer.
- **Cause:** Approvers knew only the signed `requester_user`. Only a standing contract signs a child for each run.
- **Fix:** The request for an approval names the user, if that is not the proposer, and such a run is never delegated to the escrow. Each approver records the user before it pins, and its audit
  records show that name, as do the escrow's. At the approval and at each permit, it evaluates its policy under both names, and refuses the run for good unless the user's approval has no further condition, scope or excluded escrow.
- **Cost:** For such a run, one decision and two evaluations per permit. A page of audit records takes one more ledger read if a contract has other recipients at its requester.
  A user whom another rule approves, or one with more conditions, must submit a contract of their own.
- **Test:** `tests/integration/consent/test_standing_contracts.py`, `tests/simulation/alliance/test_run_users.py`
- **Rejected:** A child contract: release 0.6.0 refuses one without standing terms. A renewal under the user's name: its conditions would bind the proposer's results too.
- **Remains:** A node of release 0.6.0 knows only the proposer. A policy's preview does not show the refusal.

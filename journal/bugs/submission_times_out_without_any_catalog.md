# Open: `submit` times out if no owner's catalog is known

- **Found by:** a model-run test of analyses under faults.
- **Symptom:** With its only owner down, a query over `alliance.accounts` gets no run. Nothing is recorded, and a
  repetition succeeds once an owner answers.
- **Cause:** A run belongs to a signed contract, whose plan needs the table's columns from at least one owner
  (`_create_schema` in `runs/drafting.py`).
- **Fix:** None. It needs a stored run without a contract, which the ledger, the listings, cancellation and the audit
  trail do not have.
- **Cost:** None.
- **Test:**
  `tests/integration/analyses/test_known_issues.py::test_submission_waits_for_the_only_owner_of_an_alliance_table`, an
  expected failure
- **Failed attempts:** None was implemented. Planning with another member's table of that name was rejected: the
  contract would get columns and types that the owner may not have.

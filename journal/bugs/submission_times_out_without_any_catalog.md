# `submit` timed out if no owner's catalog was known

- **Found by:** a model-run test of analyses under faults.
- **Symptom:** With its only owner down, a query over `alliance.accounts` got no run.
- **Cause:** A run belongs to a signed contract, whose plan needs the table's columns from at least one owner.
- **Fix:** The gateway plans with another member's table of that name, and puts its digest in the contract as the owner's. To the
  owner this is an outdated catalog: it refuses if the SQL means something else with its own columns.
- **Cost:** An owner with other types or a `min_group_size` refuses such a run, where a brief outage used to delay the submission.
  `submit` still waits if the SQL has `*`, is invalid for those columns, or the owner has announced a change of its catalog.
- **Test:** `tests/integration/consent/test_catalogs.py::test_run_waits_for_the_only_owner_of_an_alliance_table`
- **Failed attempts:** Another member's table was first rejected, because the owner may lack its columns and types. The digest
  covers that. A stored run without a contract would touch the ledger, the listings, cancellation and the audit trail.
- **What remains:** If nobody who answers knows the table's columns, no contract can be planned or signed. `submit` waits, and its `TimeoutError` names the owner
  (`test_submission_without_a_catalog_names_the_owner`). A refusal would be false, since the request may be valid. With a paused owner, a short
  timeout blamed the analyst's own member, because the node answered only after the catalog's request had timed out. It now answers once a named owner is unreachable.

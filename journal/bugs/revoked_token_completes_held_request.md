# A revoked token completed a request whose body it had withheld

- **Found by:** a model-run test of the clients.
- **Symptom:** It created a new admin token after `token revoke` had returned.
- **Cause:** The token was checked only when the headers arrived.
- **Fix:** It is checked again after the body, between a change's checks and its write, and once a fetch has its
  permits. A write that a node has already begun is not recalled.
- **Cost:** A lookup of the lease, and a majority read if that has ended.
- **Test:**
  `tests/integration/api/test_request_outcomes.py::test_body_that_arrives_after_the_revocation_of_its_token_is_refused`,
  `tests/simulation/tables/test_late_changes.py::test_change_is_not_written_if_its_token_was_revoked_during_the_checks`
- **Failed attempts:** None.

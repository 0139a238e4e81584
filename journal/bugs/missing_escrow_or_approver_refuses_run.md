# A run or fetch failed for good while a roster lacked its escrow or an approver

- **Found by:** a model-run review of the code, then reproduced on running nodes.
- **Symptom:** The run ended as `no_trusted_escrow` if the requester lacked the escrow, and as `execution_failed` if an owner
  lacked the requester or another approver. A fetch raised `not_found` or `permission_denied`.
- **Cause:** The driver took a missing escrow for an untrusted one. Ranking a missing member's nodes, and verifying its signature,
  raised final errors.
- **Fix:** The driver waits with the reason `roster`. `rank_from_node`, an owner's check of permits and `verify_contract` lead to
  retryable errors.
- **Cost:** The run waits until the entry is added, or the contract expires. Attempts that an owner stops for a missing approver
  count toward the limit of 50.
- **Test:** `tests/integration/consent/test_roster_resumption.py::test_run_resumes_once_the_member_is_added_again`,
  `tests/simulation/alliance/test_roster_changes.py::test_run_waits_while_the_roster_of_the_requester_lacks_the_escrow`,
  `tests/simulation/alliance/test_roster_changes.py::test_fetch_is_retryable_while_a_roster_lacks_a_member`
- **Failed attempts:** A model-run test of the fix found two regressions. A fetch from a removed escrow never ended; it now ends
  with the expiry or revocation. A retryable error from an escrow that lacks an owner made each retry take new permits, so that
  fetch fails with `permission_denied` again, and can be repeated once the entry is added.

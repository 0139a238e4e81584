# Schedules ran for users who had left, and stopped for users who had not

- **Found by:** two model-run tests, of earlier leads and of an old alliance.
- **Symptoms:**
  1. A schedule's first window released rows 18 s after its user's last token was revoked.
  2. An OIDC user who had lost the only role sent a request to every node, and the schedule went on.
  3. An OIDC analyst's schedule stopped for good when the console session ended.
- **Causes:**
  1. The user was tested when a window was fired. The first is fired at the submission, and any window may then wait for a load or an officer.
  2. A token without any role was refused before the missing role was reported. A sign-in reported nothing.
  3. A user counted as an OIDC user only without a valid token at the submission, and a sign-in issues such a token.
- **Fix:** A window tests its user before each request to an escrow, and a lost role cancels the unfinished windows. Every valid OIDC token
  without the analyst role is reported, from one place. A session's token can show that a user is an analyst, but its end shows nothing.
- **Found by reading:** A token that was revoked or expired between its check and the submission's time made its user an OIDC user, whose schedule
  never stops. A token within 5 s of the submission now counts.
- **Other option:** Stopping schedules at each token revocation would also stop those of a user whose token is replaced between two windows.
- **What a model-run test of the first fix found:** A sign-in as an auditor stopped the schedules of a user with a valid analyst token. A margin of a
  minute took a user who had just moved to OIDC for one with an API token. An admin's revocation of a user's only session stopped nothing. The
  waiting windows of a schedule that had fired its last one still ran. All four are fixed, and `tests/integration/consent/test_oidc_schedules.py`
  has three of them.
- **Left as it is:** A valid token without the claim of groups counts as a lost role, unless it refers to that claim elsewhere (`_claim_names`).
  Some providers omit the claim for a user without any group, and the node refuses that token's request for the same reason.
- **Cost:** One more majority read for each window.
- **Tests:** `tests/unit/node/test_analyst_tokens.py`, `tests/unit/api/test_oidc.py::test_valid_token_without_the_analyst_role_reports_its_user`, and
  `tests/integration/consent/test_standing_contracts.py::test_waiting_window_releases_nothing_after_its_user_has_left`

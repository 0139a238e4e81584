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
  never stops. A token within a minute of the submission now counts.
- **Other option:** Stopping schedules at each token revocation would also stop those of a user whose token is replaced between two windows.
- **Cost:** One more majority read for each window. Revoking an OIDC user's session no longer stops that user's schedules; `schedule stop` does.
- **Tests:** `tests/unit/node/test_analyst_tokens.py`, `tests/unit/api/test_oidc.py::test_valid_token_without_the_analyst_role_reports_its_user`, and
  `tests/integration/consent/test_standing_contracts.py::test_waiting_window_releases_nothing_after_its_user_has_left`

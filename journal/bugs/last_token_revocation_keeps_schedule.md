# A schedule outlived its user if an API token was the last access to end

- **Found by:** a model-run test of the fix of [schedules that outlived their users](schedule_outlives_its_user.md), which had caused it.
- **Symptom:** a user submitted in the console and later got an API token. An admin revoked the session and then the API token, and 7 releases followed
  in 15 s. The other order stopped the schedule. The same held for a lost OIDC role, and for an API token that expired.
- **Cause:** the end of OIDC access was only an event. While an API token was valid it stopped nothing and left no record, so a later window still took
  its user for an OIDC user. A session from before a lost role also still counted as valid.
- **Fix:** the end is a record, `oidc_end/<user digest>/<time>`, which each window without a valid API token reads from a majority. It ends the OIDC access
  of earlier schedules, and the sessions before it. A later sign-in as an analyst starts that access again, and a later submission has its own.
- **Rejected:** stopping schedules at each revocation of a last API token. It misses an expiry, and stops the schedules of an OIDC user who had a temporary token.
  A record for each schedule could not express a second end after a new sign-in.
- **Cost:** one record for each end, only for users with schedules. A window of a user without a valid API token has one more majority read, and shares a listing of new tokens.
  A bearer token that has the role again leaves no record, so only a sign-in restores earlier schedules. Nodes of release 0.6.0 ignore the record.
- **Wrong guess:** a slow drafting could date a contract after its API token's revocation, and so make its user an OIDC user. By reading it cannot:
  `Submissions` checks the token again after the contract is dated.
- **Tests:** `tests/unit/node/test_access_orders.py` crosses each kind of access with each order of ends, and
  `test_later_api_token_keeps_a_schedule_only_while_it_is_valid` in `tests/integration/consent/test_oidc_schedules.py` uses a real node.

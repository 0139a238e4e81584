# Each window of an OIDC user's schedule read all tokens

- **Found by:** a model-run test of an old alliance.
- **Symptom:** With 10,000 tokens, a year of sign-ins, 100 hourly schedules kept all three nodes busy for 70 to 100 s, and no revocation was
  acknowledged meanwhile.
- **Cause:** Only a valid API token was cached. Without one, each window listed every token of every user from a majority.
- **Fix:** A node indexes analysts' tokens by user, and drops expired sessions. One paged listing per boot fills the index. Later listings start a
  minute before the previous one, and all waiting windows share the next. A listener adds the records that are stored later than that.
- **Other option:** The local replica alone would be cheaper, but it may lack a user's new token, and a stop is final.
- **Test:** `tests/unit/node/test_analyst_tokens.py::test_windows_share_one_listing_and_then_read_no_earlier_token` counts the rows at one and
  ten times the history.

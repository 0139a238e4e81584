# The single sign-on token of a user in over 145 groups got HTTP 400

- **Found by:** a model-run test of the libraries' defaults.
- **Symptom:** Every node answered such a bearer token with a plain-text 400.
- **Cause:** aiohttp limits a header to 8,190 bytes.
- **Fix:** The limit is 64 KiB, which holds over 1,000 group ids.
- **Cost:** A connection can make a node buffer eight times as many header bytes before its authentication.
- **Test:** `tests/unit/api/test_oidc.py`, `test_token_may_list_many_groups`.

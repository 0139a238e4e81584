# An open download continued after its token was revoked

- **Found by:** a model-run test of races between requests.
- **Symptom:** The client read 54 MB, 5 s after `token revoke` had returned.
- **Cause:** The token was checked only before the first chunk.
- **Fix:** An API token is checked before every chunk, and every 0.25 s. A failure resets the connection.
- **Cost:** A download also ends when its API token expires, or its gateway loses its majority.
- **Test:** `tests/integration/consent/test_download_tokens.py`
- **Failed attempts:** None.

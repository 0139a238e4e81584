# An approval that was refused with 401 counted as one of two officers'

- **Found by:** a model-run test of the fix for late writes, which introduced it. No release had it.
- **Symptom:** The endorsement, or the confirmation of a hold's end, stayed recorded.
- **Cause:** Such a request has two writes, and its token expired or was revoked between them.
- **Fix:** After the first write, an expiry no longer stops the request. A revocation does, with `unavailable`.
- **Cost:** After such a revocation, the first write stays, and an officer has to repeat the request.
- **Test:** `tests/simulation/alliance/test_token_revocation.py::test_request_whose_token_expires_has_all_effects_or_none`
- **Failed attempts:** None.

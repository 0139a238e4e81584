# The request for a share of retained inputs was not encrypted with a request key

- **Found by:** a model-run review of revocation. It was not reproduced on running nodes.
- **Symptom:** an escrow node that paused across a revocation could send a request that the owner could still read. A fragment
  whose key check has passed gets no shares, so the request reveals that outcome.
- **Cause:** `ShareLoader` encoded its requests directly, unlike the other requests of stages.
- **Fix:** it uses `encrypt_request`, whose key the owner deletes at a fence.
- **Cost:** one more round trip per pull of a share, and a revocation waits for it as for other encrypted requests. Not measured.
- **Test:** `tests/unit/escrow/test_share_requests.py::test_share_request_is_encrypted_with_a_key_of_the_owner`,
  the scenario `revoke_before_share_request_arrives` and its mutation `share_request_not_encrypted`
- **Failed attempts:** None.

# A token that was revoked by signing out worked again after a rollback

- **Found by:** a model-run test of races between requests.
- **Symptom:** A rollback 15 s after `POST /v1/sign-out` started no hold.
- **Cause:** Only the admin's route sent a witness.
- **Fix:** Both routes share one handler. Undoing a load, replacing a table and dropping one also send a witness at once.
- **Cost:** These requests wait up to 0.5 s for a peer.
- **Test:** `tests/unit/api/test_witnessed_routes.py`
- **Failed attempts:** None.

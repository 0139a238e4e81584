# An approval that 0.4.0 had refused succeeded when it was retried after the upgrade

- **Found by:** a model-run test of the changes of this release.
- **Symptom:** The run then delivered. No release had this bug.
- **Cause:** Nothing read the outcomes that 0.4.0 had stored under idempotency keys.
- **Fix:** Its refusals of approvals and rejections still bind. A revocation under one of its keys does not undo a
  reinstatement.
- **Cost:** Up to two local lookups per request.
- **Test:** `tests/unit/api/test_legacy_requests.py::test_refused_decision_stays_refused`
- **Failed attempts:** None.

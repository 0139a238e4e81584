# A failed certificate reload reset every new HTTPS connection

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After SIGHUP with a truncated `node.pem`, no client could connect.
- **Cause:** OpenSSL had installed the certificate in the live context before it failed on the key.
- **Fix:** A spare context loads the file first.
- **Cost:** None.
- **Test:** `tests/integration/operations/test_recovery.py::test_truncated_certificate_leaves_the_old_one_in_use`
- **Failed attempts:** None.

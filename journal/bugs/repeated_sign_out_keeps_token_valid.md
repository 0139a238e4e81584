# A repeated sign-out left the single sign-on token valid

- **Found by:** a model-run test of the console.
- **Symptom:** After a failed sign-out, the second click showed the sign-in form and revoked nothing.
- **Cause:** The token was removed from the tab before the request.
- **Fix:** It is removed once the node has revoked or rejected it. The request has the usual timeout.
- **Cost:** The user stays signed in while the node does not answer.
- **Test:** `tests/integration/console/test_navigation.py::test_single_sign_on`
- **Failed attempts:** None.

# A status kept reporting `revoked` for a result that was delivered

- **Found by:** a model-run test of statuses. The bug was never released.
- **Symptom:** A status was read while only a revoked rule matched the contract. After the policy was restored, fetches delivered, but the status still showed the refusal.
- **Cause:** The gateway stored every previewed `revoked` as final, although the approver had not recorded this one.
- **Fix:** A preview marks an unrecorded refusal, which the gateway shows but does not store.
- **Cost:** One more field in a peer message.
- **Test:** `tests/integration/consent/test_final_refusals.py::test_status_forgets_a_revoked_rule_that_refused_no_fetch`
- **Failed attempts:** None.

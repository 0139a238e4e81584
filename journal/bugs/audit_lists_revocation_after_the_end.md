# A contract's audit search listed a revocation that did not end it

- **Found by:** a model-run check of the console's fixes.
- **Symptom:** The search of a cancelled or expired contract listed a later revocation of its purpose.
- **Cause:** The revocation's time was not compared with the withdrawal or `expires_at`.
- **Fix:** `ContractStates.find_ending_revocation_key` compares them, with up to two more ledger reads per search of a revoked contract.
- **Test:** `tests/integration/console/test_status_messages.py::test_audit_search_omits_a_revocation_after_the_withdrawal`

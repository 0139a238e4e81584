# A revocation deleted nothing at an escrow that the policy had ceased to trust

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** `holdings` kept listing the result and the saved step there.
- **Cause:** Only a contract's last coverage record counted, which lists the escrows that are still trusted.
- **Fix:** The escrows of all its coverage records are asked.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_revocation_deletes_at_an_escrow_that_is_no_longer_trusted`
- **Failed attempts:** None.

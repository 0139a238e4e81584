# After a restore, escrows kept what they stored under forgotten contracts

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A revocation of the table deleted neither the result nor the step, and `holdings` could omit the escrow.
- **Cause:** The owner named only the contracts and escrows in its restored ledger.
- **Fix:** A hold compares every member's stored objects with the ledger, and deletes those of void contracts. For 60 days, revocations, purges and `holdings` ask every member.
- **Cost:** During that time they name any member that does not answer.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_hold_deletes_the_objects_of_forgotten_contracts`
- **Failed attempts:** None.

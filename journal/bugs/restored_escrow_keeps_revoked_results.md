# A restored escrow stored a revoked result again, although it had signed its deletion

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The result was listed and on disk until its expiry.
- **Cause:** A hold made stored results undeliverable, but deleted none.
- **Fix:** The escrow's next sweep deletes every result from before its hold.
- **Cost:** One pass over the unexpired results per hold, and per start of a node that was ever held.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_restored_escrow_deletes_its_void_results`
- **Failed attempts:** None.

# A purge reported full success although an escrow outside the roster held the rows

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** It named no stored result and no pending escrow.
- **Cause:** The list of escrows silently omitted removed members.
- **Fix:** A purge and `holdings` name them as not answering, and the purge's deletion stays pending.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_escrow_that_left_the_roster_is_reported_and_deletes_on_its_return`
- **Failed attempts:** None.

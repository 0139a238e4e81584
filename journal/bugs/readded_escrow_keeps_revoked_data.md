# An escrow that was out of the roster for two minutes never deleted revoked data

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** After it was added again, `holdings` listed its result and step.
- **Cause:** The failed request was discarded, and the pending deletion closed.
- **Fix:** The deletion stays pending while that escrow may store anything.
- **Cost:** A local check about every 30 s meanwhile.
- **Test:** `tests/simulation/alliance/test_reconciliation.py::test_escrow_that_left_the_roster_is_reported_and_deletes_on_its_return`
- **Failed attempts:** None.

# A purge omitted a self-hosted result while the owner's clock was ahead

- **Found by:** a model-run test of recent retention fixes.
- **Symptom:** With the clock 5 days ahead, a purge and `holdings` listed no result. Once it was set, a fetch delivered the purged row.
- **Cause:** The owner's and the escrow's time came from one clock, whereas deletion waits for another member's time. `holdings` also
  selected its escrows by that clock.
- **Fix:** An escrow lists a result until it has deleted it. `holdings` asks the same escrows as a purge.
- **Cost:** An expired result stays listed for about a minute, or until a member confirms the time. A listing reads every open result
  record, and may wait 3 s for that confirmation. Not measured.
- **Test:** `tests/simulation/alliance/test_erasure_faults.py::test_owner_whose_clock_is_ahead_lists_the_result_that_it_hosts`
- **Failed attempts:** Changing only the escrow left `holdings` empty, because the owner did not ask it.

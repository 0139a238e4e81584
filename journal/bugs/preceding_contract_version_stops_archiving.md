# Archiving stopped if the oldest contract's row preceded its archived version

- **Found by:** a model-run review of the operator's tools, and reproduced in the simulator.
- **Symptom:** No further segment was written, so `ledger.db` grew without bound.
- **Cause:** That row counted as archived, which postpones the next segment, but could not be pruned.
- **Fix:** Both checks compare the versions, so the next segment archives the row.
- **Cost:** Not measured.
- **Test:**
  `tests/simulation/ledger/test_archive.py::test_archiving_continues_if_the_oldest_contract_precedes_its_archived_version`
- **Failed attempts:** None.

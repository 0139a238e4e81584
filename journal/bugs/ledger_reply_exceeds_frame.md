# A ledger query failed if the replicas differed by over 32 MiB

- **Found by:** a model-run test of a node that resumed 220 large contracts behind its peers.
- **Symptom:** The peers logged errors, and the whole batch failed until the node had caught up. No answer was wrong.
- **Cause:** Requests were split by size, but a reply held every record that the coordinator lacked.
- **Fix:** A batch's queries add records up to 16 MiB, and mark their outcomes as partial beyond that. The coordinator repeats
  such a query without the records that it has received.
- **Cost:** One more field in the reply, and one more round per 16 MiB. Not measured.
- **Test:** `tests/simulation/ledger/test_lagging_replicas.py::test_query_returns_more_missed_records_than_fit_one_reply`
- **Failed attempts:** None.

# The copy of an upload that arrived after a purge stored the purged rows

- **Found by:** a model-run test of table changes.
- **Symptom:** A stalled connection delivered its upload after the load and a purge had finished at another node. Every node kept the erased row.
- **Cause:** Each copy of an upload took the catalog version of its own arrival.
- **Fix:** The copies share a request id, and agree on the first one's version. A covered part is deleted, and refused with `stale_request`. A client that still waits uploads it as a new request.
- **Cost:** One ledger write per part. Speed not measured.
- **Test:** `tests/integration/loading/test_upkeep.py::test_copy_of_an_upload_that_arrives_after_a_purge_is_refused`
- **Failed attempts:** None.

# After a node died in an upload, a restarted peer stayed `recovering`

- **Found by:** a model-run test of the changes to recovery.
- **Symptom:** It waited for a part that only the dead node had.
- **Cause:** A blob's record was appended while its copies were still under way, and the stricter readiness check needs
  every node's answer for a missing file.
- **Fix:** The record follows the copies, so it proves that a majority had the file.
- **Cost:** Storing a part or result takes one more ledger round in sequence; not measured.
- **Test:** `tests/simulation/tables/test_restoring.py::test_interrupted_commit_keeps_no_restarted_node_restoring`
- **Failed attempts:** None.

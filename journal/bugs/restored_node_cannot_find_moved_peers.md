# A node that was restored with an old roster never found its peers

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** It stayed `recovering`.
- **Cause:** A node stopped announcing its address once its peers knew it.
- **Fix:** Each node announces its address to its peers every 20 s.
- **Cost:** One small call per peer in that time.
- **Test:** `tests/integration/operations/test_recovery.py::test_nodes_find_their_moved_peers`
- **Failed attempts:** None.

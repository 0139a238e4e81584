# A node was `ready` with a corrupt part

- **Found by:** a model-run test of the changes to recovery.
- **Symptom:** A backup that was repeated once the node was `ready` failed again.
- **Cause:** Readiness compared only file sizes.
- **Fix:** A node is `recovering` until it has verified each part and result.
- **Cost:** Readiness waits for a hash of all files, which ran in the background before; not measured.
- **Test:** `tests/simulation/tables/test_restoring.py::test_node_is_restoring_until_it_has_repaired_a_corrupt_blob`
- **Failed attempts:** None.

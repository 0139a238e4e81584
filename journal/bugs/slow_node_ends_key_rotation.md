# One slow request ended `rotate-keys` before its `--timeout`

- **Found by:** a model-run test of simultaneous rotations.
- **Symptom:** On very busy cores, 1 of 24 simultaneous commands exited with 1. In three runs on busier cores, 17 to 21 did, each after one request of 10 s.
- **Cause:** Every request had a timeout of 10 s.
- **Fix:** A request may take `--timeout`. The 10 s remain where the command continues without an answer: the first announcement, and a revocation's request to a single node.
- **Cost:** `rotate-keys` reports a dead node, and both commands report a missing majority, after `--timeout` instead of 10 s.
- **Test:** `tests/integration/operations/test_key_change_faults.py::test_rotation_waits_for_a_paused_node_within_its_timeout`
- **Failed attempts:** None.

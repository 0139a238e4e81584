# A download or "Run again" never ended if the node was paused

- **Found by:** a model-run test of the console.
- **Symptom:** The button was still busy after 200 s.
- **Cause:** These requests had no timeout.
- **Fix:** While they run, the page probes the node every 15 s.
- **Cost:** None.
- **Test:** `tests/integration/console/test_open_results.py::test_actions_end_with_an_error_if_the_node_is_paused`
- **Failed attempts:** None.

# Two wrong clocks of five set the member's time while two other nodes were down

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A node with a right clock adopted an error of two days, and a result expired.
- **Cause:** Without an agreeing majority, a node took the median of any three answers.
- **Fix:** It takes the median only of all nodes, or of a majority within 5 minutes of each other. Otherwise it keeps its time.
- **Cost:** A starting node waits while no such majority answers.
- **Test:** `tests/simulation/ledger/test_clock.py::test_two_wrong_clocks_of_five_are_ignored_while_two_other_nodes_are_down`
- **Failed attempts:** None.

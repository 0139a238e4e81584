# A failed `end-recovery` later voided every contract

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** With clocks 3 s apart, the command failed. After the lost node was replaced, the member was on hold.
- **Cause:** The node stored the hold, and then waited in vain for a majority of agreeing clocks. The client tried the
  next node, and reported a definite failure.
- **Fix:** The node checks the clocks before it stores anything. A later failure says that the request was recorded, and
  the client tries no other node after it, or after a timeout.
- **Cost:** None.
- **Test:** `tests/simulation/ledger/test_recovery.py::test_end_of_recovery_with_disagreeing_clocks_has_no_effect`
- **Failed attempts:** None.

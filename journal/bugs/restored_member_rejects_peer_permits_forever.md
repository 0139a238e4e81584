# A restored member took every permit of a peer for void

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Their joint runs never finished.
- **Cause:** The restore had lost the peer's latest hold, which is announced only once.
- **Fix:** A permit with a higher epoch than the known one makes the node ask its issuer for its latest hold.
- **Cost:** One more message type.
- **Test:** `tests/simulation/alliance/test_after_restore.py::test_restored_member_learns_a_forgotten_hold_of_its_peer`
- **Failed attempts:** None.

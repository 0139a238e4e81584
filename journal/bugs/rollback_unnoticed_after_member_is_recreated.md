# The rollback of a member that was created anew under its name went unnoticed

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** No hold began, and a revoked contract ran again.
- **Cause:** Peers kept witnesses by name and epoch, so the former member's hid the new one's.
- **Fix:** They keep them by signing key too. Witnesses that 0.4.0 stored are returned until a new one exists.
- **Cost:** None.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_witness_of_a_former_member_hides_none_of_its_namesake`
- **Failed attempts:** None.

# A member that was out of the roster during a second hold never finished a joint run again

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** It treated the owner's permits as void.
- **Cause:** The second hold was never announced to it.
- **Fix:** [Every later member](revocation_after_restore_skips_readded_member.md) is told, and records it.
- **Cost:** The same.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_member_that_is_added_after_a_hold_records_it`
- **Failed attempts:** None.

# A later member's run was refused as `revoked` if an owner that once had a hold was briefly down

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The contract named no hold of that owner.
- **Cause:** A member that joined after `hold end` learned of the hold only from a catalog in memory.
- **Fix:** [Every later member](revocation_after_restore_skips_readded_member.md) is told, and records it.
- **Cost:** The same.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_member_that_is_added_after_a_hold_records_it`
- **Failed attempts:** None.

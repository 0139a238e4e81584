# Open: adding a member makes old revocations of a restored member read `recorded`

- **Found by:** a model-run test of the fix for [restored revocations](restored_revocation_listed_as_acknowledged.md).
- **Symptom:** Until the new member answers, each revocation from before the restore reads `recorded`, as does each that 0.4.0
  acknowledged after it. They stay in force. 0.4.0 lists them as `acknowledged`.
- **Cause:** `list_unconfirmed_since` uses the current roster, and those acknowledgments have no marker.
- **Fix:** None is safe. A restored ledger cannot tell a new member from one whose roster entry it has lost, and the latter may still
  relay a result: `test_adding_a_member_that_a_restore_lost_reopens_an_earlier_revocation` has an open download while the status
  reads `recorded`. Only times would tell whether an acknowledgment of 0.4.0 followed the restore.
- **Cost:** None.
- **Test:**
  `tests/simulation/alliance/test_roster_changes.py::test_new_member_reopens_no_revocation_that_0_4_0_acknowledged_after_a_restore`,
  an expected failure
- **Failed attempts:** Two were rejected without building them, since each can report `acknowledged` while a download continues.
  Ordering by time fails under a clock that is behind. A marker for a hold that the whole roster has confirmed fails if the restore
  lost the roster entry of a permit's holder.

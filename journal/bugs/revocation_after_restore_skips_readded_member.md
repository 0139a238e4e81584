# After a restore, a revocation did not stop a member that was added again after `hold end`

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A download of 60 MB completed after the acknowledgment.
- **Cause:** The end of the hold fixed the list of members that must stop their older attempts, from the restored roster.
- **Fix:** Every member of the current roster must confirm once per hold, and is asked when it is added.
- **Cost:** At a member that was ever held, a revocation also waits for the nodes of each later member to confirm once.
- **Test:** `tests/simulation/alliance/test_witnesses.py::test_revocation_after_a_hold_stops_a_member_that_is_added_again`
- **Failed attempts:** None.

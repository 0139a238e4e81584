# A late copy of `roster remove` reset a download of a member that had been added again

- **Found by:** a model-run test of races between requests.
- **Symptom:** A resumed node closed that member's new permits. No release had this bug.
- **Cause:** [The closing of a removed member's permits](removed_member_delivers_after_revocation.md) ran in every copy of the request.
- **Fix:** It skips the members that the latest roster has.
- **Cost:** One more ledger read per removal.
- **Test:** `tests/simulation/alliance/test_coverage.py::test_late_copy_of_a_removal_stops_nothing_of_a_member_that_was_added_again`
- **Failed attempts:** None.

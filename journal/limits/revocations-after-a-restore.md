# Why a new member reopens revocations from before a restore

Take two histories with the same backup, which has an acknowledged revocation and lacks a member M:

1. After the backup, M is added, the scope is reinstated, and M starts a download. The member is restored, and adds M again.
2. The member is restored, and adds M for the first time.

Both leave the same ledger. In the first, the download continues until M confirms the hold, so `acknowledged` would be false.
Only M's answer tells them apart, and until then the status is `recorded` and names M's nodes. Comparing the age of M's key with the hold would rest on two members' clocks.

An acknowledgment from after the hold has a marker, and stays `acknowledged`. Release 0.4.0 stored none, and
[ordering by time failed](../bugs/restored_revocation_listed_as_acknowledged.md) under a clock that is behind. So its acknowledgments count as earlier.

**Attempt:** Once all members of the roster had confirmed a hold, one record marked it as closed for every earlier acknowledgment.
The expected failure then passed, but history 1 read `acknowledged` while its download was open.

Tests in `test_roster_changes.py`: `test_new_member_reopens_no_revocation_that_0_4_0_acknowledged_after_a_restore` (expected failure),
`test_adding_a_member_that_a_restore_lost_reopens_an_earlier_revocation` (history 1)

# A member that was created anew under its old name was not told of an earlier hold (open for holds of 0.4.0)

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A contract that it submitted while the restored owner was down was refused as `revoked`.
- **Cause:** The confirmation of a hold had only the member's name, so that of its predecessor counted.
- **Fix:** The confirmation stores the verify key, and a member with another key confirms again. One that 0.4.0 stored has no key,
  and still counts for any member of that name.
- **Cost:** Revocations wait for that confirmation, as they do for any [new member](new_member_reopens_acknowledged_revocations.md).
- **Test:** `tests/simulation/alliance/test_roster_changes.py::test_member_with_a_new_key_confirms_the_hold_again`
- **Failed attempts:** Adding the verify key to every ledger key was rejected: after the upgrade, revocations would wait for every
  node of every member again.

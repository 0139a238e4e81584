# Every member stored another's whole list of revocations for each upsert, for good

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** With 400 revoked purposes, each upsert added 21.6 kB to the ledger of every other member. Without any, it added 2.5 kB. Neither was ever archived.
- **Cause:** Each witness carries the whole list, and its keeper appended it under a new key. The archive's rule omitted witnesses, and only a contract started a pass.
- **Fix:** The keeper replaces all but the latest four lists by empty records, which also clears what 0.6.0 has stored. Witnesses are archived, and the oldest one starts a pass.
  The ledger quota counts only what stays, so frequent upserts no longer use it up. [The options](../ledger-growth.md).
  An upsert now adds 1.3 kB, until it is archived.
- **Cost:** One more majority read and one background write per stored witness.
- **Test:** `test_ledger_growth.py::test_peer_keeps_only_the_revocation_lists_that_it_can_return`, `test_archive.py::test_member_without_contracts_archives_witnesses_once_version_6_has_ended`
- **Failed attempts:** None.

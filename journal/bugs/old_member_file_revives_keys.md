# A member that was added again kept the document of its old file

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Its runs waited forever at old addresses, and its revoked keys were valid again.
- **Cause:** `roster add` compared a file only with current members, and a confirmation is final.
- **Fix:** `roster add` uses the latest document in any roster version, and a start repairs an entry that 0.6.0 has recorded. A
  member that has been held asks all peers for documents when it adds one. If the signer of an unknown key is unreachable, a
  random other member is asked.
- **Cost:** One request per peer and node for each addition at a member that has been held.
- **Test:** `tests/simulation/membership/test_documents.py::test_old_file_of_a_former_member_revives_no_key` and
  `test_outdated_entry_is_replaced`
- **Failed attempts:** None.

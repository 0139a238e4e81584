# After over 40 rotations, `audit verify` needed a member file from each signature's time

- **Found by:** a model-run review of key rotation.
- **Cause:** A document lists 200 keys, and an export had only the latest document.
- **Fix:** A node retains a document whose older keys no retained one lists, and an export's header has those. The verifier merges all that the root has signed.
  A key that the auditor's own file has dropped verifies permits but no seal, since an old document could hide its revocation.
- **Cost:** One document of about 25 kB in memory and in each header, per member and 100 keys.
- **Test:** `tests/unit/node/test_document_versions.py::test_export_verifies_with_a_key_that_neither_the_file_nor_the_latest_document_lists`
- **Failed attempts:** None.

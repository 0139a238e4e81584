# An owner's search by destination omitted a receiver of its join keys

- **Found by:** a model-run test of concurrent requests.
- **Symptom:** `--destination` found nothing for a bank that had received the keys.
- **Cause:** Only the escrow logged them.
- **Fix:** The owner's release names the members that may receive its keys, and is indexed under them.
- **Cost:** Releases of 0.4.0 lack that field.
- **Test:** `tests/integration/escrow/test_join_keys.py::test_owner_finds_its_join_keys_by_their_receiver`
- **Failed attempts:** None.

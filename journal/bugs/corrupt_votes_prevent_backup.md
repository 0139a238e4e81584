# Corrupt votes prevented the backup

- **Found by:** a model-run test of the fix for corrupt indexes.
- **Symptom:** `node backup` produced no copy, although every record was intact.
- **Cause:** The rebuild required the checksum that covers votes, boot ids and cursors.
- **Fix:** The copy omits all three, as an empty disk does, if both copies of `open_records` agree. It counts as restored, and the
  backup exits with 1.
- **Cost:** None.
- **Test:** `tests/unit/ledger/test_rebuilding.py::test_corrupt_state_prevents_the_start_and_is_omitted_from_a_backup`
- **Failed attempts:** None.

# A resize copied one node's corrupt record to every new node

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** With a flipped bit in the first directory, the command exited with 0, and all new nodes reported `storage_error`.
- **Cause:** The merge compared stored checksums, which a corrupt value leaves unchanged.
- **Fix:** The merge starts from an intact ledger, or else deletes the corrupt rows of its copy. It skips other corrupt rows. A
  ledger whose corrupt record exists nowhere else counts as restored, and the command refuses unless a majority remains.
- **Cost:** None beyond [the other fix](repeated_resize_keeps_outdated_output.md).
- **Test:** `tests/unit/node/test_resize.py::test_intact_copy_replaces_a_corrupt_record`
- **Failed attempts:** None.

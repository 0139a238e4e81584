# Copies of results took the disk space that is reserved for the ledger

- **Found by:** a model-run test of limits and overload.
- **Symptom:** Results that one node computed filled its two peers to 0 MiB, and one of them reported `storage_error`.
- **Cause:** Only the computing node checked its free space.
- **Fix:** A node checks it before each chunk of a result's copy, also when it fetches that copy later. Parts of the member's
  own tables, and results of up to 1 MiB, may still use the reserve.
- **Cost:** A result over 1 MiB needs a majority of nodes with over 1 GiB free. One `statvfs` per MiB copied; not measured.
- **Test:** `tests/simulation/tables/test_disk_reserve.py::test_node_without_space_copies_parts_but_no_result`
- **Failed attempts:** None.

# A flipped bit in the client's encoded part changed a loaded value

- **Found by:** a model-run review of the checksums of temporary files.
- **Symptom:** With a bit flipped between writing and reading the file, `Ann` loaded as `Ano`, without an error.
- **Cause:** DuckDB wrote each part to a temporary file, without page checksums.
- **Fix:** DuckDB writes the part to fsspec's memory file system.
- **Cost:** One more copy of a part in memory while it is encoded. Speed was not measured.
- **Test:** `tests/unit/loading/test_temporary_copies.py::test_encoded_part_reaches_no_disk_and_leaves_no_copy`
- **Failed attempts:** None.

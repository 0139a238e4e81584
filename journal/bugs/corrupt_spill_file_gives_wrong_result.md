# A flipped bit in a DuckDB spill file changed a result

- **Found by:** a model-run test of disk faults.
- **Symptom:** The run delivered a wrong sum.
- **Cause:** DuckDB's temporary files have no checksums.
- **Fix:** DuckDB spills through a file system that keeps the checksum of each write in memory, and verifies each read.
- **Cost:** Four queries that spill 0.4 to 1.2 GB took 6 to 18% more CPU time on one thread, and 12 to 46% on four
  (one run each). A spill file does not shrink before it is deleted.
- **Test:** `tests/unit/workers/test_spill_files.py`
- **Failed attempts:** DuckDB's `temp_file_encryption` also detects the change, but its built-in cipher took 7.3 s
  instead of 0.6 s for 200 MB.

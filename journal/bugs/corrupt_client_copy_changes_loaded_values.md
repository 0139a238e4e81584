# A flipped bit in the client's temporary copy changed a loaded value

- **Found by:** a model-run review of the checksums of temporary files.
- **Symptom:** After a bit was flipped in the copy of a CSV file, the amount 100 was converted as 500, without an error.
- **Cause:** A part's checksum started when a node received it.
- **Fix:** The client computes a CRC-32 while it copies a CSV file, frame, stream or query result, and verifies it after the
  last part. Encoded parts [stay in memory](corrupt_encoded_part_changes_loaded_values.md). A read error that does not repeat
  is not covered.
- **Cost:** One more read of the copy. For 2 million rows of three integers, a frame took 0.37 s of CPU time instead of 0.34
  (best of three). For a CSV file, the difference was below the noise.
- **Test:** `tests/unit/loading/test_temporary_copies.py::test_flipped_bit_in_the_copy_fails_the_load`
- **Failed attempts:** None.

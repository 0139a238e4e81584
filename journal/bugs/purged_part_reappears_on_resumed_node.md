# A resumed node wrote a part that had been purged

- **Found by:** a model-run test of table changes.
- **Symptom:** The erased row was in a readable file until the hourly sweep.
- **Cause:** A node applied a deletion once, when its record arrived.
- **Fix:** After each write of a blob's file, the node checks for its deletion record.
- **Cost:** One local lookup per write.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_part_that_arrives_after_its_deletion_is_removed`
- **Failed attempts:** None.

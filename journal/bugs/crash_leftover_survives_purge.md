# A node that crashed while it stored a part kept it through a purge

- **Found by:** a model-run test of disk faults.
- **Symptom:** A temporary file had the erased row for an hour or more.
- **Cause:** Only the hourly sweep removed temporary files.
- **Fix:** At its start, a node removes temporary files, and unsynced files that a majority does not list.
- **Cost:** One directory listing at each start.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_file_that_a_crash_left_uncommitted_is_removed`
- **Failed attempts:** None.

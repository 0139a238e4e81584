# A node that crashed during an upload kept its rows through a purge

- **Found by:** a model-run test of request histories under faults.
- **Symptom:** The erased row was in a readable file for an hour or more.
- **Cause:** No record named the file, so no purge found it.
- **Fix:** At its start, a node removes temporary files, and unsynced files that a majority does not list.
- **Cost:** One directory listing at each start.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_file_that_a_crash_left_uncommitted_is_removed`
- **Failed attempts:** None.

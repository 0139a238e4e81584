# An archive file that no node had blocked every load and repeated query

- **Found by:** a model-run test of disk faults.
- **Symptom:** They failed with "no majority".
- **Cause:** A load writes the audit index of the previous table version again, and a run looks for a stored plan. Both
  lookups needed the file. One such failure also failed the other operations of its batch.
- **Fix:** Those two kinds of record follow from their keys, so they count as absent and are written anew. Another
  operation fails alone, with its true cause.
- **Cost:** One more kind of reply between a member's nodes.
- **Test:** `tests/simulation/ledger/test_archive_files.py::test_lost_file_fails_only_the_operations_that_need_it`
- **Failed attempts:** None.

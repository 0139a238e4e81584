# A directory load read hidden, partial and uncommitted files

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** Rows loaded twice, and one truncated, from rsync's `.day=2026-01-13.csv.Ab12Cd`. So did `._COPYING_` and `.filepart` files, and
  those that a Databricks `_committed_` file lists as removed. 0.6.0 has this bug.
- **Cause:** Every component with `=` was exempt from hiding, and only seven temporary suffixes were known.
- **Fix:** Only a directory that starts with `_` is exempt. More suffixes are known, and any other with a letter after a format's extension is refused if
  the set also has names that end with one. A file with a Databricks transaction id must be committed, and not removed.
- **Cost:** One more listing of each directory with files from Databricks, and a read of its commit files. The test's commit files are model-written, not from Databricks.
- **Test:** `tests/unit/loading/test_file_selection.py`
- **Failed attempts:** Rejected without building it: refusing every unknown suffix would refuse the output of `split`, and rotated files such as `a.csv.1`.

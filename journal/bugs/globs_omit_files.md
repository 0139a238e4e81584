# A glob omitted files, and a streaming job's directory loaded uncommitted ones

- **Found by:** model-run tests of tables and of earlier leads.
- **Symptom:** `lake/*/*.csv` loaded 1 of 3 files if the others were behind symbolic links. On S3 it omitted keys with `//`, and keys
  below a name that is also an object. A directory with `_spark_metadata` loaded the files of a failed attempt too.
- **Cause:** Directories had their own listing, with checks. Globs used fsspec's, which follows no link and merges an object with
  the prefix of its name. `_spark_metadata` was not among the markers of tables with a log.
- **Fix:** `file_listing.py` matches a glob against the same listing that a directory gets. A broken link, a cycle of links and a
  streaming query's output are refused. Brackets in the working directory's name are no longer a pattern.
  [A later fix](globs_and_bool8_regressions.md) narrowed the refusals of links.
- **Cost:** A streaming query's output must be exported by a batch query first.
- **Test:** `tests/unit/loading/test_file_selection.py`
- **Failed attempts:** None. The standard library's `glob` was rejected by reading: it skips an unreadable directory silently.

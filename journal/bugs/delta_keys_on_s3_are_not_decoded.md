# A Delta table on S3 with a space in its path was refused

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** `s3://lake/fraud data`, `beløp` and Spark's `city=New York` failed with "Path does not exist".
- **Cause:** The check of data files opened each percent-encoded URI as a key.
- **Fix:** The keys of a remote table come from the log's paths, decoded once.
- **Cost:** None measured.
- **Test:** `tests/unit/loading/test_equivalent_spellings.py`
- **Failed attempts:** Decoding `file_uris()` broke deltalake's own `city=New%20York`: it returns one URI for that key and for `city=New
  York`.

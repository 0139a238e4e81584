# A load from S3 mixed two versions of an object

- **Found by:** a model-run test of tables.
- **Symptom:** An object of 20 MB that was replaced during the load gave 741,710 rows of one version and 1,258,290 of the other.
- **Cause:** The download used a ranged request for each MiB, and only the local copy was watched for changes.
- **Fix:** One request reads up to 128 MiB, and the object's ETag, version id, time and size must be equal before and after the
  download. A directory or glob is also listed again after its last file, so that a job that rewrites file after file is noticed.
- **Cost:** One more `HEAD` per object, one more listing per load, and up to 128 MiB of memory.
- **Test:** `tests/unit/loading/test_file_selection.py::test_s3_object_that_is_replaced_during_its_download_is_refused`
- **Failed attempts:** Arrow's client cannot send `If-Match`. Comparing ETags around small requests was rejected by reasoning:
  it misses an object that is replaced and restored. That now needs a bucket without versions, the restoration within the second
  of the first upload, and an object of over 128 MiB or two versions of different sizes.

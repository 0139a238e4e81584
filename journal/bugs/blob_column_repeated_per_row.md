# A batch with over 16 MiB of BLOB values was sent once for each row

- **Found by:** a model-run test of the data plane.
- **Symptom:** 25.6 MB of values exceeded a job's disk limit of 512 MiB.
- **Cause:** BLOB is exported as a view type. A slice keeps all of its data buffers, so the batch was split into single
  rows, each written with all the data.
- **Fix:** Each half of a split batch gets a copy of its own values, at any depth of nesting.
- **Cost:** One copy of those values for each halving; not measured.
- **Test:** `tests/unit/streams/test_view_segments.py`
- **Failed attempts:** None.

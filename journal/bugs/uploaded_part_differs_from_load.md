# A Parquet part over HTTP differed from the client's load of the same file

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** A named pandas `RangeIndex` was dropped, and `arrow.bool8` loaded as the integers 0 and 2, in a frame too. 0.6.0 has this bug.
- **Cause:** Only the client checked for these two.
- **Fix:** Both checks are in `columnar/parquet_checks.py`, and a node refuses such a part or frame, like any other that needs a conversion.
- **Cost:** One more read of the footer for each part.
- **Test:** `tests/unit/loading/test_parquet.py`
- **Failed attempts:** None.

# The new listing and Parquet reader changed what some sources load

- **Found by:** a model-run test of the fixes to loading.
- **Symptom:** `**.csv` loaded only the top directory. A glob beside `latest -> 2026`, or beside any broken link, was refused. `arrow.bool8`
  in a set became `TINYINT`. Separately, `complete_through` in the year 9999 raised `OverflowError` under a time zone.
- **Cause:** `fnmatch` reads `**` as `*`. Following links gave a file two names. DuckDB ignores the type in Arrow's metadata. The conversion
  to UTC was unchecked.
- **Fix:** `**` within a component is refused. A glob loads a linked directory once, unless the names state different partitions, and
  ignores an unselected broken link that has a file's extension ([since undone](dotted_broken_link_omits_files.md)). Arrow reads `bool8` columns. The overflow is an `InvalidRequestError`.
- **Cost:** A single file's `bool8`, which 0.6.0 loaded as `TINYINT`, is `BOOLEAN` too.
- **Test:** `tests/unit/loading/test_equivalent_spellings.py`
- **Failed attempts:** None.

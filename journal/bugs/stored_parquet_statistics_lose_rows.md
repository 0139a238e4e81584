# Filters and upserts missed rows of a Parquet file that was stored unchanged

- **Found by:** a model-run test of the libraries' assumptions.
- **Symptom:** `country = 'SE'` found no row of a file from Arrow 10, and an upsert kept the old row. `score = 0.5` found no row of a `float16`
  column with a Bloom filter.
- **Cause:** The names `DuckDB` and `parquet-cpp-arrow` stood for correct statistics. Such a file was uploaded unchanged, the node skipped its
  verification, and scans skipped row groups by it. Arrow 10 describes only a dictionary column's first chunk. DuckDB probes a half float's
  Bloom filter with four bytes.
- **Fix:** The client writes every file again, and each part that Consentry writes has a mark in its metadata. A scan trusts a [marked part](foreign_file_has_part_mark.md), and
  one from DuckDB 2.0.1, which wrote every part of the earlier releases. The node verifies an upload that has that name and no mark. Every other
  part, also a stored one, is read behind a barrier that no filter passes. The bounds in a part's record, which the node computed, still prune it.
- **Other options:** Trusting no unmarked part would end row group skipping for all stored data. Verifying stored parts in each worker would decode
  them again after every start. Verifying a Bloom filter takes a probe for each distinct value.
- **Remaining assumption:** A part that an earlier release stored under the name of DuckDB 2.0.1 has the statistics that this build computed.
  The Bloom filters of an upload under that name are not verified.
- **Cost:** Seconds to create a table from one Arrow-written file of five columns, alternated on three cores:

  | Rows | 0.6.0 | Now |
  |---|---|---|
  | 1,000 | 0.03, 0.04, 0.03 | 0.07, 0.07, 0.07 |
  | 1,000,000 | 0.27, 0.26, 0.31 | 0.64, 0.53, 0.65 |

  Appends and larger files were already written again. A filter reads all row groups of an untrusted part.
- **Tests:** `tests/integration/engine/test_wrong_statistics.py`, and the stored files of `tests/integration/formats/test_monitored_alliance.py`

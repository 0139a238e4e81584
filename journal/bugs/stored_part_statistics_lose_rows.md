# Parts that 0.4.0 had stored with wrong statistics still lost rows

- **Found by:** a model-run review of the fix that verifies the statistics of new parts.
- **Symptom:** A scan of such a part with `risk = 'high'` returned no row, although one matched.
- **Cause:** Only loads verified statistics, and DuckDB skipped row groups by them.
- **Fix:** A relation with a part that neither DuckDB nor Arrow wrote ends in `OFFSET 0`, so that no filter reaches the reader.
  Results and saved steps that 0.4.0 computed from such a part stay as they are.
- **Cost:** That scan skips no row group, even if the statistics are correct. In a Polars file of 1,048,576 rows, a lookup by
  the sorted column took 77 ms of CPU time instead of 8.5, and a filter on an unsorted one 53 instead of 51 (best of five).
  A worker's first use of any part takes 1.0 ms instead of 0.45.
- **Test:** `tests/integration/engine/test_wrong_statistics.py::test_filter_selects_the_matching_rows`
- **Failed attempts:** DuckDB applies the statistics through `coalesce(column, NULL)` and `[column][1]` too.

# Wrong statistics in a Parquet file made filters miss rows, and deletions remove others

- **Found by:** a model-run test of the clients and connectors.
- **Symptom:** `WHERE name = 'Anna'` found no row of a file with bounds in signed byte order, or in the order of pandas
  categories.
- **Cause:** A small file is stored unchanged, and DuckDB trusts its minimums and maximums.
- **Fix:** Unless DuckDB or Arrow wrote the file, its bounds and NULL counts are compared with its values. The client
  writes a file that fails again, and a node refuses it. Parts that are already stored have
  [a fix of their own](stored_part_statistics_lose_rows.md).
- **Cost:** Such a file is read up to three more times; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_wrong_statistics_do_not_reach_a_part`
- **Failed attempts:** One query for each column chunk took over 100 s for 30,000 chunks. There is one for each column.

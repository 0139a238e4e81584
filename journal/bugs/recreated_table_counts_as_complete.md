# A table that was dropped and loaded again counted as complete

- **Found by:** a model-run review of the rules of `complete_through`.
- **Symptom:** The new table had no time until a load declared one, and windows read a table without a time as it is. A replacement keeps the time.
- **Cause:** The time was only in the snapshot, which a drop removes from the catalog.
- **Fix:** The drop of a table with a time appends `declared/<name>`. A load that creates that table without a time then gives it `1970-01-01`.
  A field of the catalog version would not do, since a node of 0.6.0 would omit it from the next version.
- **Cost:** One more ledger read for a load that creates a table. A name that has declared a time keeps one for good. A drop or a first load at a node of 0.6.0 is not covered.
- **Test:** `test_recreated_table_is_incomplete_if_the_dropped_one_had_a_time` in `tests/simulation/tables/test_upserts.py`

# A few long values made every scan of a table fail

- **Found by:** a model-run test of the core. It was a regression of [the bound on batches](wide_rows_exceed_scanner_memory.md), which 0.6.0 does not have.
- **Symptom:** A table had 2,000,000 short rows, and a second part with six values of 12 MB. Each attempt released 262 MB and ended with "the stream has more than 250000 segments".
- **Cause:** A task had one row count per batch, chosen for its widest part: here 4. Each batch is a segment.
- **Fix:** If a task needs small batches, `split_by_row_width` makes one query of each sequence of parts with a similar row width. Only the scanner reads footers, so the task itself stays whole.
  The reproduction takes 1.2 s and releases 99 MB. Without the wide part it takes 1.1 s.
- **Cost:** None for a task with full batches. Any other has up to one query per part, and a grouped scan then releases each query's groups, as it does for separate tasks.
  With 12 parts of alternating widths, `LIMIT 40` released 1,808 kB instead of 2 kB, `ORDER BY ... LIMIT 20` 1,058 instead of 161, and a `GROUP BY` 357 instead of 38. All of it is within the contract.
- **Test:** `tests/unit/owner/test_batch_size.py::test_narrow_rows_beside_wide_parts_keep_full_batches`
- **Failed attempts:** None. Joining small batches before they are encoded was not built, since DuckDB would still export 500,000 of them.

# A result with long values was refused as an error in the SQL

- **Found by:** a model-run test of the executor at its limits.
- **Symptom:** 120,000 rows of 19 KB, within every limit, were refused with "the SQL failed on the data".
- **Cause:** DuckDB exported 122,880 rows at once, and an Arrow text column has 32-bit offsets.
- **Fix:** Results and the inputs of functions are exported 2,048 rows at a time, and merged up to 32 MiB. For stages and steps, an overflow counts as a lack of memory,
  and every memory retry exports 256 rows at a time. A partition's batch is halved if it overflows.
- **Rejected:** 64-bit offsets would change the types that users receive, and leave batches of gigabytes.
- **Remains:** 256 consecutive values that average over 8 MiB are refused with the memory limit's name. A stage or step that overflows is computed twice.
- **Cost:** Exporting 5 million rows of four columns on three threads, twice each: 0.28 to 0.29 s of CPU time before, 0.29 to 0.30 s with 2,048 rows, and 0.37 s with 1,024.
  The first attempt of a stage or step is unchanged.
- **Test:** `tests/integration/engine/test_long_values.py`

# A scan of 32 kB rows exceeded the scanner's memory limit

- **Found by:** a model-run search for regressions under load. 0.6.0 has it too.
- **Symptom:** A join that reads 90,000 rows of 32 kB from 20 parts was refused: "exceeded the memory limit of 1,024 MiB".
- **Cause:** A scanner exported Arrow batches of 122,880 rows, whatever their width, so one batch had up to 2.9 GB. Division into tasks does not bound it: a table of under 4 MiB of
  compressed parts has no estimate, and is one task.
- **Fix:** `owner/scan/batch_size.py` takes the uncompressed size of the released columns from the footers. If a batch of the widest parts' rows would exceed 64 MiB, its row count is the largest
  power of two that fits. Scans of rows of up to 546 bytes, or of up to 64 MiB in all, keep their batches. Three concurrent runs of the join now return the right sums in 25 s on 4 cores.
- **Cost:** 3 µs for a task of one part, and 22 µs for one of 20 parts, whose scans of 100 rows a part take 1.9 and 2.3 ms. The footers are already cached.
  The segments of a wide scan reflect its parts' mean row width as a power of two, rows that the filter drops included. Estimates and the bounds of tasks already derive from that width.
- **Test:** `tests/unit/owner/test_batch_size.py::test_wide_rows_are_exported_in_bounded_batches`
- **Still open:** A footer counts each value of a dictionary once, omits computed values, and has only a part's mean width. `test_repeated_wide_values_are_exported_in_bounded_batches` shows the first.
  A retry with small batches, as the escrow's jobs have, could cover all three. It was not tried.
- **Failed attempts:** None.

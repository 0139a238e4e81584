# Several labelled total rows loaded as data

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `Total EUR` and `Total USD` below the rows doubled each sum. A `Subtotal` above a skipped `Total` loaded
  too.
- **Cause:** Each candidate was compared only with the sum of all rows since the previous candidate. `skip_footer_lines`
  disabled the check of the last row.
- **Fix:** A block of labelled rows is refused if it has the sum of every group of the rows above it: by one column, by
  sign, or ungrouped. The row above a skipped footer is checked as a subtotal.
- **Cost:** A file with a word for a total is scanned once more, and several times if such rows are close together.
  A million rows, a quarter of them payments to `Total Oil`, took 16 s instead of 7 s (one run each, on a busy machine).
- **Test:** `tests/unit/loading/test_csv.py::test_several_total_rows_are_refused_unless_skipped_or_kept`
- **Failed attempts:** Accepting one ungrouped sum in any block refused an existing test's payments to a company named
  Total.
  Finding the blocks with window functions took 39 CPU seconds for that file.
  A model-run test of the first fix found blocks with one label, totals by currency and sign, and a half-skipped block.

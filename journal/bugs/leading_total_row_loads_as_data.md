# A total row directly below the header loaded as data

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** The column's sum doubled.
- **Cause:** Labelled rows were compared only with the rows above them.
- **Fix:** A first row with a word for a total and the sum of a column is refused, unless `keep_subtotals` is set.
- **Cost:** One more scan if the first row has such a word.
- **Test:** `tests/unit/loading/test_csv.py::test_total_row_below_the_header_is_refused_unless_it_is_kept`
- **Failed attempts:** None.

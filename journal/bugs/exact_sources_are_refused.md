# Some sources that would load exactly are refused (partly open)

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** Fixed: a DuckDB relation's `TIMETZ` or `BIT` column of only NULL, and dictionaries with bytes keys and
  lists. Open: a relation's `TIMETZ` with the offset `+00`; its struct with a `UHUGEINT` and a negative 128-bit field;
  merchants named Total whose values equal sums, in adjacent rows, or in a first row as its first cell or a whole cell.
- **Cause:** The checks ignored NULL counts and bytes keys. The Arrow export has no offset, and one lower bound applies
  to all fields of a column. The merchants look exactly like total rows.
- **Fix:** Columns of only NULL are not checked, and fields are also found by bytes keys. For the open cases, use
  `arrow_lossless_conversion` or a cast for a relation, and the option that the error names for a file.
- **Cost:** None.
- **Test:** `tests/unit/loading/test_false_refusals.py` (expected failures for the open cases)
- **Failed attempts:** None built. Reading the offsets needs a second execution of the relation, which may have consumed
  a stream. A bound per field needs a traversal of both type trees, and was left out.

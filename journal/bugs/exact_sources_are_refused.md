# Some sources that would load exactly are refused

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** Fixed: a DuckDB relation's `TIMETZ` or `BIT` column of only NULL, its `TIMETZ` with the offset `+00`, its
  struct with a `UHUGEINT` and a negative 128-bit field, and dictionaries with bytes keys and lists. Inherent:
  merchants named Total whose values equal sums, in adjacent rows, or in a first row as its first cell or a whole cell.
- **Cause:** The checks ignored NULL counts and bytes keys. The Arrow export has no offset, and one lower bound applied
  to all fields of a column. The merchants look exactly like total rows.
- **Fix:** Columns of only NULL are not checked, and fields are also found by bytes keys. Each 128-bit field has its own
  bound. A relation with a `TIMETZ` gets a column that flags other offsets than `+00`; without one it loads as `TIME`, as
  in 0.4.0. For the merchants, use the option that the error names.
- **Cost:** One cast to text for each value with a `TIMETZ`.
- **Test:** `tests/unit/loading/test_false_refusals.py`, and `test_ambiguous_sources.py` for the merchants
- **Failed attempts:** Projecting the relation's columns by position (`#3`) read another column after a join with `USING`.

# A complete leading total row with a longer label loads as data

- **Found by:** a model-run test of the fixes to templates, group sizes and loads.
- **Symptom:** `ALL,Total payments,18` above the amounts 5, 6 and 7 loads, as in 0.4.0. `ALL,Total,18` is refused.
- **Cause:** In a row without empty cells, `_has_total_layout` in `client/loading/csv_totals.py` requires the word in the
  first cell or as a whole cell. This is the cost of [loading merchants named Total](payments_are_refused_as_totals.md).
- **Fix:** A word for a total and a column's sum suffice again in the first row. A false refusal has an option, `keep_subtotals`; a missed total doubles every sum.
- **Test:** `tests/unit/loading/test_false_refusals.py::test_first_row_with_a_word_for_a_total_and_the_sum_needs_keep_subtotals`
- **Failed attempts:** None.

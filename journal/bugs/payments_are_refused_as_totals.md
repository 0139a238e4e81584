# Complete payment rows were refused as totals

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** A first row, or the row above a skipped footer, was refused for a merchant `Total Access` or the text
  `Lump sum`. No release had this bug.
- **Cause:** The word in any cell, and a sum in any column, sufficed.
- **Fix:** The word must be in the first cell, be a whole cell, or accompany an empty cell in a mostly filled column.
- **Cost:** A total there with every cell filled and a longer label after the first cell loads as data, as in 0.4.0.
  For the first row, the fix was therefore [reverted](leading_total_with_longer_label_loads.md).
- **Test:** `tests/unit/loading/test_false_refusals.py::test_complete_row_with_a_word_for_a_total_is_data`
- **Failed attempts:** None.

# Series with the labels `[0, 1]` and `[0, 2]` were paired by position

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A function's result had one group's sum in the row of another.
- **Cause:** A named index that equals a range counted as a default index.
- **Fix:** A named index always holds labels. An unnamed `[0, 1]` does too beside another unnamed index of numbers.
- **Cost:** A new Series beside a filtered one needs `to_numpy()`: its default index cannot be told from row labels.
- **Test:** `tests/unit/escrow/test_return_values.py::test_value_without_an_exact_table_is_refused`
- **Failed attempts:** Testing only the index's name left `Series({0: 5, 1: 100})` paired with `Series({0: 7, 2: 999})`.

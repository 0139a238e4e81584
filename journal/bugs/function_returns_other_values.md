# A function's pandas values were delivered as other values

- **Found by:** a model-run test of the analyst's tools.
- **Symptom:** `frame.to_dict()` gave row labels, Series with different indexes were paired by position, the text `US` became
  two rows, and a month became 672.
- **Cause:** Arrow iterates over any value of a `dict` and ignores indexes, and it stores a period as an integer.
- **Fix:** Each is an invalid return value.
- **Cost:** Series with different labels that were meant to be paired by position need `reset_index` or `to_numpy`.
- **Test:** `tests/unit/escrow/test_return_values.py::test_value_without_an_exact_table_is_refused`
- **Failed attempts:** None.

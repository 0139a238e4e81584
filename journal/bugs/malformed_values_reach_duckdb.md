# Another member's malformed values reached DuckDB

- **Found by:** a model-run reading of the journal, which listed it as unexamined.
- **Symptom:** Given such Arrow values, DuckDB computed negative lengths of a BIT, printed a TIME with other characters
  than digits, and raised internal errors. No crash was seen.
- **Cause:** Arrow's validation treats BIT, BIGNUM and TIMETZ as bytes, and the range of a TIME was not checked.
- **Fix:** Each is checked at any depth, in segments and in a function's output. Extreme dates, timestamps, decimals,
  intervals and Booleans gave a value or an error, and stay unchecked.
- **Cost:** One Python call per BIT, BIGNUM or TIMETZ value that a query reads; not measured.
- **Test:** `tests/unit/streams/test_value_checks.py::test_only_well_formed_values_are_read`
- **Failed attempts:** None.

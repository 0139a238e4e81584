# A reject rule missed other spellings of a Boolean or a BLOB

- **Found by:** a model-run check of the fix for [readings without a literal](rule_misses_reading_without_a_literal.md).
- **Symptom:** With `is_staff = $p`, `"yes"` passed `reject p == 1`, and `"t"` passed `reject p == 'Y'`. With a `BLOB` column, `\x41B` passed `reject p == 'AB'`. 0.6.0 has this bug.
- **Cause:** A Boolean was read only as `true` or `'true'`, and a `BLOB` had no reading.
- **Fix:** `policy/typed_readings.py` also reads a Boolean as 0 or 1, a `BLOB` as DuckDB prints it, and both as each literal of the rule that denotes the same value.
- **Cost:** Such a contract goes to review.
- **Test:** `tests/unit/policy/test_typed_readings.py::test_no_value_that_selects_the_row_is_approved`

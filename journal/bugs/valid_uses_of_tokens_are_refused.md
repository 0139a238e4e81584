# A filter with a length, and a postcondition, were refused beside tokens

- **Found by:** a model-run trial of tokenized columns, and a model-run review of the known issues.
- **Symptom:** `WHERE left(iban, 2) = $country` was refused for its literal 2. A rule's `SELECT count(*) <= 10 FROM result` made the escrow refuse each result with a tokenized column.
- **Cause:** An owner's filter united all its leaves in one class. The escrow refused any postcondition, without looking at what it reads.
- **Fix:** The literal options of `left`, `right`, `substr`, slices, padding, trimming and `replace` join no class. A compared literal, as in `ascii(iban) = 78`, still does.
  A postcondition is bound against the result's columns, and refused only if its plan scans a tokenized one.
- **Cost:** One binding of the postconditions at the escrow, for a result with tokens. An escrow of release 0.6.0 still refuses both.
- **Test:** `tests/unit/planner/test_token_classes.py`, `tests/unit/planner/test_refusals.py`, `tests/integration/analyses/test_tokenized_columns.py`
- **Rejected:** Hiding the tokenized columns from the statement: `SELECT DISTINCT *` would then silently test other rows.
- **Regression:** A model-run test of consent sent an identifier to the escrow as the option in `iban = rpad($empty, 7, 'NL01...')`. Text that `lpad`, `rpad` or `replace` inserts is now an option only if it has
  one character, or belongs to the normalization of a column, as in 0.6.0. `test_other_use_is_refused_with_its_position` has both forms.

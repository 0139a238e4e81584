# A deletion without quotes erased other accounts

- **Found by:** a model-run test of the clients.
- **Symptom:** On a `VARCHAR` column, `delete-rows --where "account_id = 12000"` also deleted `0012000`, `12E3` and `11999.7`. It was refused only if some row was no number.
- **Cause:** DuckDB casts the column to the number's type. The check of the condition looked only at the conversion of constants.
- **Fix:** The check refuses each cast of the bound plan that converts text, unless its operand is a literal or the condition spells the cast out. That covers booleans, dates, fields and lambdas.
- **Cost:** One more bind per deletion. A condition that relied on the conversion needs a written cast.
- **Test:** `tests/unit/tables/test_deletion_conditions.py`
- **Failed attempts:** None. A position alone does not identify a written cast: in `account::VARCHAR = 1`, the added cast has the position of the written one, so their types are compared too.

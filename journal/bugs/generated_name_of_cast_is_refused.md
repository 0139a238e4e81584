# A cast's generated column name was refused beside a number parameter

- **Found by:** a model-run check of the fix that tells written casts from the binder's.
- **Symptom:** `SELECT * FROM (SELECT sum(code::INT) FROM t) WHERE "sum(CAST(code AS INTEGER))" > $p` failed with an unknown column. 0.6.0 delivers it.
- **Cause:** `bind_with_try_casts` rewrote the cast to `TRY_CAST`, which changed the generated name.
- **Fix:** A select item with a cast, and without an alias or a star, first gets its original name as its alias.
- **Cost:** One formatting call per such item. Not timed.
- **Test:** `test_generated_column_name_of_a_written_cast_is_accepted` in `tests/unit/planner/test_attached_numbers.py`

# SQLAlchemy's `uuid.UUID` equalled no row of a text column

- **Found by:** a model-run test of the clients. 0.6.0 has the bug too.
- **Symptom:** `== UUID(...)` and `in_` selected nothing from UUIDs that a CSV file had loaded as text, and `!=` selected every row.
- **Cause:** For a dialect without native UUIDs, SQLAlchemy sends 32 digits without hyphens.
- **Fix:** An operand that is compared with a UUID parameter, on either side, is cast to `UUID`, which reads every spelling.
- **Undone:** The first fix also sent hyphens, and cast only a left operand. A model-run test found that it missed text without hyphens, which 0.6.0 matched,
  in the ORM's lazy loads (`:parameter = column`) and wherever no cast applies. The second fix also cast `ANY (...)`, a syntax error, which another such test found.
- **Cost:** A new template hash. For text, the cast is no safe form, and fails on a value that is no UUID.
- **Remains:** `text()`, tuples, `between`, `case`, `any_`, `all_`, function arguments and an `in_` list with an expression get no cast, and miss hyphenated text, as in 0.6.0.
  `CAST($p AS UUID)` was tried: it repairs `text()` and functions, but refuses `between`, and a tuple's `in_` stays wrong.
- **Test:** `test_uuid_matches_each_spelling`, `test_uuid_as_the_left_operand_matches_each_spelling` and, with expected failures, `test_uuid_matches_text_without_a_cast`,
  in `tests/integration/api/test_driver_values.py`.

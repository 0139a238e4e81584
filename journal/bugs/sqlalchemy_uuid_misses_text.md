# SQLAlchemy's `uuid.UUID` equalled no row of a text column

- **Found by:** a model-run test of the clients. 0.6.0 has the bug too.
- **Symptom:** `== UUID(...)` and `in_` selected nothing from UUIDs that a CSV file had loaded as text, and `!=` selected every row.
- **Cause:** For a dialect without native UUIDs, SQLAlchemy sends 32 digits without hyphens.
- **Fix:** The value has hyphens unless its type has `native_uuid=False`, and a compared operand is cast to `UUID`, which reads every spelling.
  Hyphens alone would have missed text without them, which 0.6.0 matched.
- **Cost:** A new template hash. For text, the cast is no safe form, and fails on a value that is no UUID. `text()`, tuples and `between` get no cast, so they now miss text without hyphens.
- **Test:** `test_uuid_matches_each_spelling` and `test_uuid_has_hyphens_unless_it_is_not_native` in `tests/integration/api/test_driver_values.py`.

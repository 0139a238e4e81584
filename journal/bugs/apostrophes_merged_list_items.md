# Apostrophes merged the items of a list

- **Found by:** a model-run test of the clients.
- **Symptom:** `[O'Brien, Smith, D'Arcy]` as `VARCHAR[]` loaded as the one item `OBrien, Smith, DArcy`. Structs and maps did the same.
- **Cause:** DuckDB's cast reads a quote anywhere in an item as an opening quote, and drops it.
- **Fix:** Text that has a quote and is not plain JSON must match a pattern that is built from the type, in which quotes enclose only whole items. Other text is refused.
  Of 36,000 random values as JSON, Python and DuckDB print them, none that had loaded correctly was refused, and none was changed.
- **Cost:** See [the nested values](nested_values_loaded_as_null.md). A struct with nested fields that is written as a tuple, such as `('x', [1])`, is refused if it has a quote.
- **Test:** `tests/unit/loading/test_nested_text.py::test_text_that_a_cast_would_change_is_refused`
- **Failed attempts:** With the tuple form at every level, the pattern doubled per level, and did not compile for 10 levels.

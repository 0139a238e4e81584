# The check of output settings misjudged PostgreSQL types

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** A query was refused for `timetz`, a composite of text, or a column that was not loaded. An array of a
  `real` domain loaded rounded under `extra_float_digits = 0`.
- **Cause:** The check read only the category of a type or its element, and raised before the columns were selected.
- **Fix:** It follows domains, arrays, ranges and composites to their base types, and refuses only a column that is
  read.
- **Cost:** None expected; not measured. An anonymous record is refused whatever its fields are.
- **Test:**
  `tests/integration/loading/test_postgres.py::test_type_that_an_output_setting_affects_is_refused_only_if_it_is_read`
- **Failed attempts:** None.

# An expression that replaced a `VARCHAR` column read it as a number

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** `'B1-' || account_id` gave `B1-4711.10` for both 4711.1 and 4711.10.
- **Cause:** The declared type applied only to the result.
- **Fix:** The input is text too. An expression that accepts no text, such as `strftime`, still gets the inferred type.
- **Cost:** Such an expression costs a second scan of its inputs.
- **Test:**
  `tests/unit/loading/test_exact_values.py::test_replaced_text_column_is_read_as_text_if_its_expression_accepts_text`
- **Failed attempts:** The first fix also applied the table's type, and ignored casts. A model-run test of it found that
  an append then derived other values than the first load.
  The second let a cast in another column's expression decide the type.

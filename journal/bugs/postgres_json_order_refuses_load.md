# JSON without a float was refused under `extra_float_digits = 0` (partly open)

- **Found by:** a model-run test of the fixes to consent and loads.
- **Symptom:** `jsonb_agg` of integers in a parallel plan was refused. No release had this bug.
- **Cause:** The loader attributed any difference between two executions to the setting.
- **Fix:** The checksum sums the hashes of the text's tokens, so their order does not matter.
- **Open:** JSON with other values in each execution, as from `TABLESAMPLE`, an unordered `LIMIT` or `gen_random_uuid()`,
  needs the `PGOPTIONS` that the error names.
- **Cost:** The server splits each value's text, only under that setting; see [the measurement](postgres_json_checksum_is_slow.md).
- **Test:** `tests/integration/loading/test_postgres.py::test_json_whose_item_order_differs_between_executions_is_loaded`,
  and the expected failure `test_json_with_a_random_value_is_loaded`
- **Failed attempts:** Rejected without building it: loading a query whose executions differ anyway. Its floats could be
  rounded.

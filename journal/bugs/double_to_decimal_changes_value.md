# A `DOUBLE` was stored as another `DECIMAL`

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** 1000000.0 as `DECIMAL(38,18)` was 999999.999999999983222784.
- **Cause:** DuckDB scales in floating point, and the check only cast the result back.
- **Fix:** Casts between the two go through text, and through `HUGEINT` for whole numbers.
- **Cost:** Two text conversions for each such value; not measured.
- **Test:** `tests/unit/loading/test_exact_values.py::test_double_keeps_its_value_as_a_decimal`
- **Failed attempts:** None.

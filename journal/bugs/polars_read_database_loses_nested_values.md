# `polars.read_database` returned NULL for nested values

- **Found by:** a model-run test of the clients.
- **Symptom:** Lists of lists were NULL. So were struct fields that were NULL or small in the first 100 rows.
- **Cause:** Polars misread Arrow's name `list<l: list<l: string>>`, and infers struct types from 100 Python rows.
- **Fix:** Type codes omit the items' field name. A cursor also adds the driver to Polars' private table of Arrow drivers, so a connection gives the frame of `fetch_polars`.
- **Cost:** The driver depends on that table's form. Through a SQLAlchemy engine, Polars reads only the type's name and parses no struct from it, so the driver also wraps Polars' private parser, for its own type codes only.
  A type with both a struct and a map is refused there: Polars turned a map's Python tuples into NULL.
- **Test:** `tests/integration/api/test_driver_values.py`, `test_polars_*`.
- **Failed attempts:** The type names alone left 4 of 10 nested cases wrong or failing.

# A PostgreSQL view lost rows or got other text

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** Under a German `DateStyle`, a view with a join on `date::text` loaded no rows. No release had this bug.
- **Cause:** `DateStyle` and `extra_float_digits` were set for every source that was loaded by name.
- **Fix:** A view, and a table with active row security, keep the server's settings, as a query does.
- **Cost:** Under such settings, their date and float arrays, ranges and records need `PGOPTIONS`.
- **Test:** `tests/integration/loading/test_postgres.py::test_view_keeps_the_date_style_of_the_server`
- **Failed attempts:** None.

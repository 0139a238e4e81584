# The advised `PGOPTIONS` exchanged day and month

- **Found by:** a model-run test of the loading fixes.
- **Symptom:** With the advised `-cDateStyle=ISO`, a query's `'01/02/2026'` became 2 January. No release had this bug.
- **Cause:** A startup option replaces both parts of the database's `DateStyle`.
- **Fix:** The advice includes the current order, and says that it applies to casts in the query.
- **Cost:** None.
- **Test:** `tests/integration/loading/test_postgres.py::test_advised_date_style_keeps_the_order_of_day_and_month`
- **Failed attempts:** None.

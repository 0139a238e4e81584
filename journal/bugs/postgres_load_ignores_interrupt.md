# Ctrl-C did not end a PostgreSQL load

- **Found by:** a model-run test of the connectors.
- **Symptom:** The command kept running while the server sent nothing. SIGTERM left the rows in a temporary file.
- **Cause:** The interpreter waited for the thread that was blocked in the driver, and SIGTERM had no handler.
  Polars, which the driver imports, also installs a SIGINT handler that resumes a wait without a timeout.
- **Fix:** Blocking calls wait with a timeout. The driver runs on a daemon thread, a cancelled load stops at its next progress report, and SIGTERM acts like
  Ctrl-C.
- **Cost:** The server continues the query until it notices that the connection is gone.
- **Test:** `tests/integration/loading/test_postgres.py::test_signal_ends_a_load_that_waits_for_the_server`
- **Failed attempts:** None.

# `--timeout` omitted the submission

- **Found by:** a model-run test of the clients.
- **Symptom:** With the member paused, `run --timeout 1` took the client's 30 s. So did `sql`, `rerun`, `fetch` and `status`.
- **Cause:** The deadline started once the run was known.
- **Fix:** It starts with the command, and each request before the wait has `--timeout`, or 5 s if that is more, so that `--timeout 0` still submits.
- **Cost:** A submission that outlasts its timeout exits with 1, since there is no run to wait for. Several slow requests, as for several attachments, can add up to more than `--timeout`.
- **Test:** `tests/integration/api/test_known_issues.py::test_timeout_option_covers_the_first_request`

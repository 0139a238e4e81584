# `fetch --timeout` was ignored once the run was ready

- **Found by:** a model-run test of the clients.
- **Symptom:** With an approver down, `--timeout 2` ended after 62 s with exit code 1.
- **Cause:** The wait for the permits had a fixed timeout.
- **Fix:** The option also limits the wait for the first byte, which gets at least 3 s. The exit code is then 4.
- **Cost:** Without `--timeout`, `run` waits for an unreachable approver without limit.
- **Test:** `tests/unit/api/test_client_liveness.py::test_fetch_command_is_pending_if_its_delivery_does_not_start`
- **Failed attempts:** None.

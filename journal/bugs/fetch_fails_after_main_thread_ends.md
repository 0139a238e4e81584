# A thread could not fetch after the main thread had ended

- **Found by:** a model-run test of the clients.
- **Symptom:** `RuntimeError: cannot schedule new futures after interpreter shutdown`.
- **Cause:** Thread pools accept no work then.
- **Fix:** Blocking work of the client runs on threads of its own.
- **Cost:** One thread start per batch; not measured.
- **Test:** `tests/unit/api/test_client_liveness.py::test_thread_fetches_after_the_main_thread_has_ended`
- **Failed attempts:** None.

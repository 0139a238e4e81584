# The reference benchmark sometimes ignored SIGTERM

- **Found by:** a run of the test suite on a busy machine.
- **Symptom:** `test_drive_ends_on_sigterm` timed out once. A loop that signals `drive` within 0.5 ms of its first log
  line hung in 6 of 131 trials.
- **Cause:** Outside an event loop, SIGTERM raises `KeyboardInterrupt`. In all six hangs it was raised in `typing`'s
  `__hash__`, while msgspec looked up a type for `read_dataset`, and that lookup discards any exception.
- **Fix:** The handler also records the signal, and each event loop checks that record first. Within a loop, the signal
  cancels the main task and cannot be discarded. The same loop then ended in 1,250 of 1,250 trials.
- **Cost:** None.
- **Test:** `tests/integration/bench/test_process.py`
- **Failed attempts:** The first guesses were an inherited SIG_IGN, which was already handled, and a cancellation that
  the client swallows. No task had been cancelled.

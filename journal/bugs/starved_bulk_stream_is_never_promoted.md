# A bulk stream without output stayed on the idle-priority scanners

- **Found by:** a model-run test under load.
- **Symptom:** Beside eight busy processes, a stream had no output after 150 s.
- **Cause:** Starvation was noticed only when an output arrived.
- **Fix:** A periodic check moves a stream whose first task has had no output for 60 s to the ordinary scanners.
- **Cost:** Its running tasks start again, once.
- **Test:** `tests/unit/owner/test_transfer_stalls.py`
- **Failed attempts:** None.

# Text that was declared as `INTERVAL` lost all after its time

- **Found by:** a model-run test of the clients and policies.
- **Symptom:** `1:02:03:04`, `00:10:00,5` and `02:30:00 3 days` lost their last part. 0.6.0 has this bug.
- **Cause:** DuckDB's cast ignores what follows a time, and also a third digit of its seconds.
- **Fix:** Text with a time must end with it, also as a nested item.
- **Cost:** One more regular expression for each interval value.
- **Test:** `tests/unit/loading/test_nested_text.py::test_interval_with_text_after_its_time_is_refused`
- **Failed attempts:** None.

# An uploaded CSV frame skipped a title or a footer without a word

- **Found by:** a model-run test of the single CSV reader.
- **Symptom:** The console and `POST /v1/frames` dropped "Suspects of May" and "End of the list", for which the Python client warns.
- **Cause:** The reader warned through a logger, which the node silences because the warning quotes the file.
- **Fix:** The reader reports to a callback. The upload's response has `warnings`, at most 21, and the console shows them. They are not stored.
- **Cost:** None measurable: no further pass over the file.
- **Test:** `tests/unit/loading/test_frame_rules.py`, `tests/integration/console/test_attachments.py`.
- **Rejected:** Refusing such a file at the node would give one file two outcomes, by interface.

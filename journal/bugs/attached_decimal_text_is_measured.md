# The guard on an attached decimal's text missed `length` and lambdas, and refused attached runs

- **Found by:** a model-run comparison of attachments with release 0.6.0.
- **Symptom:** `length(score::VARCHAR)` was 5 for the CSV cell `47.5`. `'EUR ' || total` was refused for an attached run, whose decimals have no other spelling.
- **Cause:** the guard forgot the text once a function returned a number, and did not see a lambda's cast. The planner does not know which attachments are runs.
- **Fix:** a number that derives from the text counts as a test of it, and a lambda's cast as its text. The planner returns the refusals by attachment, and the draft raises only those of frames.
- **Open:** a node cannot tell an Arrow or Parquet frame from a CSV file, so it refuses both; that needs a new mark on uploaded frames. The text of `to_json(score)` is not refused.
- **Test:** `tests/unit/planner/test_frame_spelling.py`, and `test_text_of_a_typed_attached_decimal_is_returned` in `tests/integration/api/test_known_issues.py`.

# The guard on an attached decimal's text missed `length` and lambdas, and refused attached runs

- **Found by:** a model-run comparison of attachments with release 0.6.0.
- **Symptom:** `length(score::VARCHAR)` was 5 for the CSV cell `47.5`. `'EUR ' || total` was refused for an attached run, whose decimals have no other spelling.
- **Cause:** the guard forgot the text once a function returned a number, and did not see a lambda's cast. The planner does not know which attachments are runs.
- **Fix:** a number that derives from the text counts as a test of it, and a lambda's cast as its text. The planner returns the refusals by attachment, and the draft raises only those of frames.
- **Open:** a node cannot tell an Arrow or Parquet frame from a CSV file, so it refuses both; that needs a new mark on uploaded frames.
- **JSON and attached runs:** `to_json(score) ->> '$'` was `'47.50'`, as was the cast in a contract that attached a run which had returned the column. The guard now follows a JSON number, and refuses its text and tests of it.
  Returned JSON stays allowed, since 47.50 is the same number. The first version refused `json_group_array`, which concatenates JSON texts and casts them back.
  If a query needs the text of an attached run's decimal, the gateway plans that run's contract, and refuses if it returned a frame's fraction unchanged, also through further runs.
  That refuses the run's other decimals too, and `->>` of another field of the same JSON value. A member that only received the run has neither its contract nor the file, and gets the text of the value that it received.
- **Still open:** If a run returns `to_json(score)`, a contract that attaches it gets the text `'47.50'`, as in 0.6.0. The guard traces only attached number columns.
  Tracing attached JSON columns too would refuse `->>` of any field of a frame's JSON column, so it was not built. The integration tests have an expected failure.
- **Test:** `tests/unit/planner/test_frame_spelling.py`, and the tests of decimal text in `tests/integration/api/test_known_issues.py`.

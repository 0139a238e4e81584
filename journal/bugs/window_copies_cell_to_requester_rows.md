# Open: a window call copies one limited value to the requester's rows

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** After an officer's approval, `max(v) OVER ()` over a union of one limited row and the requester's rows
  passes if a filter then keeps only the latter. 0.4.0 has this too.
- **Cause:** By reading: `_list_frame_rows` counts each receiving row for itself, and a group of only the requester's rows
  needs no others.
- **Fix:** None.
- **Cost:** None.
- **Test:**
  `tests/unit/planner/test_window_sizes.py::test_window_value_that_only_rows_of_the_requester_receive_is_refused`, an
  expected failure
- **Failed attempts:** None was made.

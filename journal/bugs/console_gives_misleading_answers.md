# The console gave five small misleading answers

- **Found by:** a model-run test of the console.
- **Symptom:** An emptied second page read "Nothing to review", the destination `Bank_04` had no records, a BIGNUM
  sorted as text, a failed cancellation gave no notice, and Submit was ignored during Explain.
- **Cause:** Each case was not handled.
- **Fix:** An emptied page gives way to the previous one. The search ignores case. Integer text sorts by value. The
  dialog reports the outcome. The buttons of a form are independent.
- **Cost:** None.
- **Test:** `tests/integration/console/test_changing_state.py::test_emptied_page_of_the_inbox_gives_way_to_the_first`,
  `tests/integration/console/test_changing_state.py::test_audit_search_ignores_the_case_of_a_destination`,
  `tests/integration/console/test_open_results.py::test_big_integers_sort_by_value_and_a_null_row_is_no_empty_line`,
  `tests/integration/console/test_changing_state.py::test_cancellation_of_a_finished_run_says_so`,
  `tests/integration/console/test_changing_state.py::test_submit_is_not_dropped_while_explain_runs`
- **Failed attempts:** None.

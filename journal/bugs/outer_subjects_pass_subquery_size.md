# Outer rows satisfied the group size of a subquery (partly open)

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** After an officer's approval, `sum(amount) FILTER (counterparty IN (one customer's accounts))` passed. 0.4.0
  has this too.
- **Cause:** The `FILTER` narrowed only the outer rows, and not the subjects of the subquery.
- **Fix:** It narrows both.
- **Open:** The same call as a window call. `counterparty NOT IN (the other customers' accounts)` if the outer table's
  subject has the same name but is the payer, or if the requester's own policy names that subject: `has_outer_subject`
  compares only names.
- **Cost:** Any `FILTER` above a subquery now needs enough of that subquery's subjects, as the same term in `WHERE` does.
- **Test:** `tests/unit/planner/test_subquery_sizes.py::test_subquery_in_an_aggregate_filter_has_its_own_size`, and the
  expected failures of `test_payments_of_many_subjects_to_one_subject_are_refused` and
  `test_subjects_of_the_requester_do_not_count_for_unmatched_keys`
- **Failed attempts:** None built for the open forms. Without `has_outer_subject`, the ordinary test of a customer's own
  accounts would be refused: no schema says whose account a column holds.

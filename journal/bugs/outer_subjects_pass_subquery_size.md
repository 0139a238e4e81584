# Outer rows satisfied the group size of a subquery

- **Found by:** a model-run test of the fixes to group sizes and templates.
- **Symptom:** After an officer's approval, `sum(amount) FILTER (counterparty IN (one customer's accounts))` passed, also as
  a window call. So did `NOT IN (the other customers' accounts)` for a customer with many accounts, if the outer table's
  subject had the same name but was the payer, or was invented by the requester. 0.4.0 has these too.
- **Cause:** The `FILTER` narrowed only the outer rows, and not the subjects of the subquery. An unmatched key counted if
  the two subject columns had one name.
- **Fix:** A `FILTER` narrows both. An unmatched key does not count in a row that the owner does not count, nor if its
  column has another name than the subquery's and several outer subjects share it.
- **Open:** The `NOT IN` still passes if one customer has `min_group_size` accounts that each have one payer among the outer
  rows. A filter on those rows, or a computed key, can arrange that. No schema says whose account a column holds.
- **Cost:** Any `FILTER` above a subquery now needs enough of that subquery's subjects, as the same term in `WHERE` does.
  A filtered `NOT IN` on a payee, or in a group of the requester's rows, is refused even for many subjects; `IN` with the
  opposite filter works. Keys of different names add an aggregation and a join to the check (not measured).
- **Test:** in `tests/unit/planner/test_subquery_sizes.py`: `test_subquery_in_an_aggregate_filter_has_its_own_size`,
  `test_subjects_of_the_requester_count_only_for_its_own_unmatched_keys`, and, with expected failures,
  `test_payments_of_many_subjects_to_one_subject_are_refused` and `test_keys_of_many_third_party_subjects_are_delivered`
- **Failed attempts:** Discounting the requester's keys alone changed nothing, since a group without a counted row has no
  size. Rejected without building it: requiring equal key names closes the open form, but refuses the ordinary
  `account NOT IN (SELECT id ...)` on a customer's own accounts.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.

# `len($list) = 0 OR id IN $list` releases all rows

- **Found by:** a model-run test of the clients.
- **Symptom:** The owner releases 40 of 40 rows to the escrow, although 2 match. The plan measures no group size, and `reuse.save`
  is invalid. `$list = [] OR id IN $list` has none of these effects.
- **Cause:** The probe in `planner/value_dependence.py` reports that the binding depends on the value of `$list`, which selects the
  conservative plan.
- **Fix:** The planner probes no parameter that DuckDB binds by its type alone (39864be3).
- **Test:** `tests/unit/planner/test_optional_lists.py::test_optional_list_filter_releases_only_the_matching_rows`
- **Failed attempts:** None.

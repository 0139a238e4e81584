# An IN in a FILTER, an OR or a key is refused for large groups

- **Found by:** a model-run test of the fixes to group sizes, templates and loads.
- **Symptom:** Under a policy's `min_group_size`, such a filtered `IN` is refused per `_owner`, or on a counterparty. 0.4.0 delivers it,
  and the same `IN` as a term of `WHERE` passes.
- **Cause:** The requester's unmatched rows give its group a size, although the `FILTER` skips them. Unmatched counterparties count as no subject.
- **Fix:** None. The change that causes it stays, because it stops a leak of one subject's value.
- **Test:** the expected failure `tests/unit/planner/test_subquery_sizes.py::test_count_of_matches_per_owner_is_delivered`
- **Failed attempts:** None: it was found too late to test a fix.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.

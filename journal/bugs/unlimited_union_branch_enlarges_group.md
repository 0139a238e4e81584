# A union with an unlimited table delivers one subject's value

- **Found by:** a model-run test of the policy limits.
- **Symptom:** `max(v)`, also as a window call, over one limited row `UNION ALL` the same owner's unlimited table returns that row's
  balance. It needs an officer's or a template's approval. With the requester's table, the window call is refused.
- **Cause:** Probably that the unlimited branch's rows count toward the size, because they are not the requester's.
- **Fix:** None.
- **Test:** the expected failure `tests/unit/planner/test_window_sizes.py::test_maximum_of_one_subject_and_an_unlimited_table_is_refused`
- **Failed attempts:** None: it was found too late to test a fix.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.

# A NULL subject and a row of the requester completed a group

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 49 subjects passed `min_group_size: 50`.
- **Cause:** The check counted `hash(subject)`, to tell a NULL subject from an uncounted row.
- **Fix:** A separate hidden column marks the counted rows.
- **Cost:** One more aggregate per check; not measured.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_null_subject_does_not_complete_a_group`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.

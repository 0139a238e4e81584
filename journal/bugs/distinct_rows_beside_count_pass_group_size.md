# Constants that matched DISTINCT rows passed beside a large count

- **Found by:** a model-run test of the limits of a policy, after their first fixes.
- **Symptom:** An officer-approved query listed every balance under `min_group_size: 50`.
- **Cause:** An inner grouping counted only if one of its columns was read.
- **Fix:** The subjects behind its rows always count.
- **Cost:** A small inner group refuses the run even if it only filters.
- **Test:** `tests/unit/planner/test_unproven_sizes.py::test_constants_that_match_unread_groups_have_their_size`
- **Failed attempts:** None.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.

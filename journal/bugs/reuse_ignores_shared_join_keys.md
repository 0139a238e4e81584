# A saved step turned off `share_join_keys`

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** An owner released 7 MB in place of 1.3 kB once the short list was saved.
- **Cause:** A plan that reuses a step has no key flows.
- **Fix:** No step is reused if the target of a key flow would still be released.
- **Cost:** Such a run pulls the short list again.
- **Test:** `tests/unit/planner/test_released_columns.py::test_step_is_not_reused_if_owners_would_release_more`
- **Failed attempts:** None.

# A policy's preview differed from what applying it did

- **Found by:** a model-run test of the console.
- **Symptom:** It counted suspended contracts as ending, omitted those that it revived, accepted a misspelled column,
  and offered to apply what became a proposal.
- **Cause:** It compared with the stored decisions, and skipped the checks of `apply`.
- **Fix:** It compares with the current policy's outcome, and shares those checks.
- **Cost:** Two evaluations for each approval of an earlier version; not measured.
- **Test:** `tests/integration/consent/test_reported_states.py::test_policy_preview_shows_only_what_applying_changes`
- **Failed attempts:** None.

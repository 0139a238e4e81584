# A roster removal that had timed out applied after a later addition of that member

- **Found by:** a model-run review of delayed requests.
- **Symptom:** `roster add` of a member that was present succeeded, and an earlier, delayed `roster remove` then removed it.
- **Cause:** a change without effect wrote no roster version, so the removal's `expected_version` stayed current.
- **Fix:** every change that names the current version takes the next one.
- **Cost:** one roster version and one audit record per repeated `roster add`. Speed was not measured.
- **Test:** `tests/integration/api/test_request_outcomes.py::test_late_removal_does_not_undo_a_repeated_addition`,
  `tests/simulation/alliance/test_roster_changes.py::test_delayed_removal_does_not_undo_a_repeated_addition`
- **Failed attempts:** None.

# A crash left a roster change without its audit record

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The version was in force, and no `roster_change` record named it.
- **Cause:** The coordinator appended the event in a second step that nothing repeated.
- **Fix:** Every node derives the event when it stores a roster version, a catalog version or a policy proposal. At its
  start it adds those of earlier roster versions that are missing.
- **Cost:** Two local lookups per roster version at each start.
- **Test:**
  `tests/simulation/tables/test_late_changes.py::test_roster_version_is_audited_although_its_coordinator_stops`
- **Failed attempts:** None.

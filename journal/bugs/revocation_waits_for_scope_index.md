# Open: during an upgrade, a revocation can wait for a scan of all approvals

- **Found by:** a model-run test of an upgrade with 90,000 approvals, where the check of a purpose took 21 s.
- **Symptom:** A purpose that only a node of 0.6.0 has approved is recorded only after that scan. `--in-advance` skips the check.
- **Cause:** The check for misspelled scopes reads an index that 0.6.0 does not write, and first completes it. The wait ends for good with the scan that follows `upgrade finalize`.
- **Failed attempt:** The check waited 0.5 s, and the revocation was then recorded unchecked. With 9,000 approvals, a model-run test then got `acknowledged` for a misspelled purpose, six times of six,
  while the intended one stayed in use. That is worse than the wait, so it was undone.
- **Rejected:** Refusing after the record. A refused request must have no effect, and a copy of the request at another node would still acknowledge it.
- **Test:** `tests/simulation/alliance/test_backlog_cost.py::test_revocation_during_an_upgrade_is_quick_or_refused`, with an expected failure

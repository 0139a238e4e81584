# After an upgrade, an approval that would end read `approved`

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The run had no `fetch_refusal`, and its next fetch was refused for good.
- **Cause:** Statuses evaluated an approval again only under a newer policy.
- **Fix:** They do so for an earlier release's approval too, with the column uses that it missed.
- **Cost:** A status may have to plan such a contract once.
- **Test:** `tests/simulation/alliance/test_conditions.py::test_status_shows_a_use_that_an_earlier_release_missed`
- **Failed attempts:** None.

# A paused node's copy of an approval voided its acknowledged endorsement

- **Found by:** a model-run test of recent consent fixes.
- **Symptom:** An `endorsement` audit record later read `void_endorsement`.
- **Cause:** Each copy of the request evaluated the steps after the endorsement by itself, against the state of its own time.
- **Fix:** The copies choose one proposal and one refusal, under write-once keys.
- **Cost:** Up to two ledger rounds per approval by an officer.
- **Test:** `tests/simulation/alliance/test_endorsement_scopes.py::test_late_copy_of_an_acknowledged_approval_keeps_its_endorsement`
- **Failed attempts:** None.

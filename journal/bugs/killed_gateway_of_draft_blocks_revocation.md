# A draft's dead gateway blocked a revocation

- **Found by:** a model-run test of the fix for attached column names. No release has it.
- **Symptom:** One of three gateways was killed during a draft that attached a run. A revocation of that run's table was not acknowledged after 40 s.
- **Cause:** The draft held the permits of the schema's delivery, and no client could send the receipt that closes them.
- **Fix:** That change [was undone](../limits/attached-column-names.md). The acknowledgment then took at most 0.1 s, for `submit` and `explain`.
- **Cost:** The gap of about 2 s for column names is back, as is the confirmation's round to the approvers.
- **Test:** `tests/simulation/alliance/test_attached_schemas.py::test_killed_gateway_of_a_draft_does_not_block_a_revocation`

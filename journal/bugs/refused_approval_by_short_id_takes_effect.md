# A refused approval by a short id took effect through a paused node

- **Found by:** a model-run test of consent and revocation.
- **Symptom:** The officer got `not_found`, and the contract was later approved and delivered.
- **Cause:** A request's identity included the resolved id, which differed between its copies.
- **Fix:** The identity consists of the arguments as they were sent.
- **Cost:** None.
- **Test:**
  `tests/integration/api/test_request_outcomes.py::test_approval_by_short_id_stays_refused_after_the_contract_arrives`
- **Failed attempts:** None.

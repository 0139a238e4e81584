# One analyst's preconditions blocked revocations

- **Found by:** a model-run test of load and limits.
- **Symptom:** During 20 calls of `explain`, no revocation was acknowledged for 30 s.
- **Cause:** The node compiled a contract's CEL on its event loop.
- **Fix:** Planner workers check and evaluate a contract's preconditions, under their limits.
- **Cost:** A worker call for each check and evaluation. Not measured.
- **Test:** `tests/simulation/alliance/test_preconditions.py::test_only_the_engine_compiles_the_preconditions_of_a_contract`
- **Failed attempts:** None.

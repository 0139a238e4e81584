# Another contract's run ended a suspended contract for good

- **Found by:** a model-run test of clients' histories under faults.
- **Symptom:** The policy was restored, but the contract stayed refused, although nobody had run or fetched it.
- **Cause:** Its saved step was a candidate for reuse, and the owner recorded the refusal of that origin.
- **Fix:** An execution permit omits the origin without recording a decision.
- **Cost:** Such an origin is evaluated again for each attempt that names it.
- **Test:** `tests/simulation/alliance/test_lasting_approvals.py::test_run_of_another_contract_ends_no_suspended_origin`
- **Failed attempts:** None.

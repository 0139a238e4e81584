# A restored policy revived a standing contract whose fetch it had refused

- **Found by:** a model-run test of the fix of derived contracts.
- **Symptom:** A fetch was refused with "Submit a new contract", but the standing contract stayed `suspended`. After the policy was restored, a new
  run released rows. An ordinary contract ends for good.
- **Cause:** The renewal of a child renewed its parent only if the child was approved.
- **Fix:** A refused child renews its parent too, which records the parent's refusal if the policy has one.
- **Test:** `tests/integration/consent/test_standing_contracts.py::test_refused_fetch_ends_a_parent_that_the_policy_refuses_too`, and
  `tests/simulation/alliance/test_final_parent_refusal.py` with its mutation

# An approval stayed in force although its checks were faulty

- **Found by:** a model-run review of the fixes to the limits of a policy.
- **Symptom:** A contract that 0.4.0 had wrongly approved could run and be fetched until the policy changed.
- **Cause:** A decision recorded only the policy's version.
- **Fix:** It records the version of the evaluation too. An older one is evaluated again at its next permit.
- **Cost:** One more decision record for each contract that is used after the upgrade.
- **Test:** `tests/simulation/alliance/test_conditions.py::test_approval_of_an_earlier_release_is_evaluated_again`
- **Failed attempts:** None.

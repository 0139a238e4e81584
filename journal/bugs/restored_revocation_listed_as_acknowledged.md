# A restored member listed an old revocation as acknowledged while a download continued

- **Found by:** a model-run simulation of restores.
- **Symptom:** The backup had the acknowledgment, but neither the later reinstatement nor the permits that followed it.
- **Cause:** The status depended only on the stored acknowledgment.
- **Fix:** An acknowledgment from before the latest hold reads `recorded`, and names the missing nodes, until all have confirmed
  that hold. A later one stores a marker with the hold's epoch. One that 0.4.0 stored counts as earlier.
- **Cost:** Until then, a scope that was never reinstated reads `recorded` too, and each such status costs one ledger read.
- **Test:**
  `tests/simulation/alliance/test_local_faults.py::test_restored_revocation_is_not_acknowledged_while_a_forgotten_permit_is_open`
- **Failed attempts:** Ordering the two by their times. A model-run test of the fix found that this fails under a clock that is
  behind.

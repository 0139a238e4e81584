# A refused fetch logged an approval of a revoked contract

- **Found by:** a model-run check of the audit trails against the promises.
- **Symptom:** After a policy change, a further run and the revocation of a standing contract, the fetch of an earlier run was refused. But the trail
  gained an `approval` with `is_reevaluation` after the `revocation_acknowledgment`. No permit was issued, and no data moved.
- **Cause:** A renewal read only the current generations of the scopes that the new evaluation listed. That omits a parent's scopes. It also omits
  a rule that the new policy has replaced, and the revoked generation of a reinstated scope, so ordinary contracts had the bug too.
- **Fix:** Before it records an approval, a renewal reads the guard keys of its predecessor. If one exists, it returns the approval without recording it.
  That approval keeps those keys, so the caller's guard refuses it with the same error as before.
- **Cost:** One majority read for each recorded renewal, which is once for each contract and policy version. Other runs and fetches have none.
- **Test:** `tests/simulation/alliance/test_revoked_renewals.py`: five cases, each with a mutation.
- **Failed attempts:** Raising the refusal in the renewal also passed those cases. It was dropped after reading its callers: a parent's refusal is recorded
  for the child, which then reads `revoked_by: policy` instead of the officer, and an attached origin's refusal gets another message.
- **Open:** A contract that attaches a run still gets such a record after the revocation of only that run's contract, which is none of its own scopes.
  So does one that reused a saved step of a revoked contract. Its fetch is refused. `test_attaching_contract_is_not_renewed` is the expected failure. No fix was tried: the renewal would have to read
  each attached origin, and an unrecorded approval would not itself hold the key that refuses it. A renewal that is concurrent with a
  revocation can also be recorded after the acknowledgment, since the read is no guard.

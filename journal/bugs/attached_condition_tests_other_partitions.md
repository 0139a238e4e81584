# Conditions that no owner saw tested other partitions

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** A postcondition of an attached run, or of the requester's policy, bisected another bank's balance without a review.
- **Cause:** Owners examined only the contract's own conditions. The others join them in the permits.
- **Fix:** An issuer refuses an origin's own conditions that the contract does not repeat. The escrow refuses a requester's permit that tests more than the contract and the other permits. A row limit that the requester lowers later is compared with the checked limit, and not with the row count. No refusal depends on rows.
- **Cost:** A requester whose policy is stricter than every other approver's must repeat its conditions, and the contract is then reviewed. The policy of a recipient that is also an approver can still test a run that another member submits.
- **Test:** `tests/integration/consent/test_condition_warnings.py`, `tests/simulation/alliance/test_condition_warnings.py`
- **Failed attempts:** One check does not suffice. An owner that approved the origin carries its conditions in its own permit, where the escrow takes them for the owner's. An issuer sees no other permit. Evaluating a recipient's conditions only on its partition would lift the protection of the rows that it owns.

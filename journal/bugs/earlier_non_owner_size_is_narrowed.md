# An upgraded escrow narrowed the group size of a non-owner on 0.6.0

- **Found by:** a model-run reading of the group size fix, confirmed with nodes of both releases.
- **Symptom:** With the requester and the owner on 0.6.0, the requester's rule with a size of 5 delivered three single balances from an upgraded escrow. An escrow of 0.6.0 refused the run.
- **Cause:** The escrow no longer extended a non-owner's size to the subjects of unguarded tables. Only upgraded approvers refuse such a plan.
- **Fix:** The escrow extends it again. The same nodes of both releases now refuse the run.
- **Cost:** Until that approver upgrades, its size has the measure of 0.6.0.
- **Test:** `tests/unit/policy/test_conditions.py`, `tests/unit/planner/test_separate_thresholds.py`
- **Failed attempts:** None.

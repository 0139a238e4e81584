# Two recipients with equal conditions tested a third owner's partition

- **Found by:** a model-run review of the fix for [a recipient's policy](recipients_policy_tests_other_partitions.md).
- **Symptom:** Three owners each received a partition. Two had the same postcondition about the third's rows in their policies. On real nodes, the run was refused
  for `v > 236` and delivered for `v > 237`, which disclosed the third's value. Its officer was never asked.
- **Cause:** An observer's condition counted as reviewed if any other approver had it, so two observers exempted each other.
- **Fix:** It counts as reviewed only if every owner has it, or the contract does, or an approver that is no observer. Otherwise the draft copies it, and the escrow refuses a later addition.
- **Cost:** No further request. If some recipients share a row limit or postcondition, each owner without it now reviews the contract. Owners that all have it still need no review.
  A contract that 0.6.0 stored cannot gain the conditions, so an upgraded escrow refuses each of its windows while the schedule stays `active`. Exempting it would keep the leak, so the changelog has an upgrade step.
- **Test:** `test_owner_reviews_the_equal_conditions_of_two_observers` in `tests/integration/consent/test_condition_warnings.py`, and a mutation in `tests/simulation/alliance/test_condition_warnings.py`.
- **Remains:** The conditions of an approver that is no observer, and a recipient's `min_group_size`, [apply without a review](../limits/approver-conditions.md). An observer that repeats one tests nothing more.

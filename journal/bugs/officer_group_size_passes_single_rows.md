# An officer's `min_group_size` of 5 delivered 1,000 single balances

- **Found by:** a model-run test of the documented limits.
- **Symptom:** A join to a frame with each id five times passed the size. So did a sum of one value and four NULLs, zeros or rows of the requester.
- **Cause:** A size that no owner's policy set had a second, weaker measure, which needed only what partial aggregates contain.
- **Fix:** That measure is deleted. A contract's own size, and one that an attached run carries, is planned with a guard. Any other size is refused
  unless the guard covers its tables: at an officer's approval, in a rule, and for contracts, endorsements and approvals of 0.6.0.
  See [one measure of group sizes](../group-size-measure.md).
- **Cost:** An officer cannot add a size to a contract that was planned without one. Under a contract's own size, owners release rows instead of
  partial aggregates, and a lookup table counts.
- **Test:** `tests/integration/consent/test_group_size_setters.py`, and `tests/simulation/alliance/test_unmeasured_sizes.py` with a mutation for each refusal.
- **Failed attempts:** None.

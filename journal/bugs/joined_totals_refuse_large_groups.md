# A comparison with per-customer totals refused large groups

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** `LEFT JOIN totals ... WHERE coalesce(total, 0) < balance` refused a group of 100 customers without
  payments.
- **Cause:** An inner group that no output reads bounded the group by its matches alone.
- **Fix:** If the join is keyed by the subject and a limited table supplies the key, an unmatched row counts as its key,
  as under `NOT EXISTS`.
- **Cost:** One more hidden column in the check; not measured.
- **Test:** `tests/unit/planner/test_joined_totals.py`
- **Failed attempts:** Accepting a subject's total as a key let `ON total = id WHERE total IS NULL` reveal it.
- **Superseded:** 0.6.0 [deleted the general group check](../group-size-waivers.md), with its tests.

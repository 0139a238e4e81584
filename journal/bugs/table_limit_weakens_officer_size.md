# A limit on one table exempted the others from the safe form

- **Found by:** a model-run test of the policy fixes.
- **Symptom:** An officer's size of 5 delivered a sum that encoded six balances, because the policy limited another table.
- **Cause:** The form was checked only for limited tables, and for no table of a non-owner's size.
- **Fix:** The form of an officer's or a non-owner's size is checked for each table that it covers, also when an approval of 0.6.0 is renewed.
- **Cost:** Such approvals are refused, or end.
- **Test:** `tests/integration/consent/test_group_size_setters.py`
- **Failed attempts:** None.

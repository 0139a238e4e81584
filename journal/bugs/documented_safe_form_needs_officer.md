# The manual's safe form needed an officer under the manual's policy

- **Found by:** a model-run comparison with release 0.4.0.
- **Symptom:** If the requester or a recipient was an owner, the example of "Safe forms" went to review unless
  `accounts.account_id` listed `join`.
- **Cause:** A model-run test had found that such an owner can load weights whose sum, in a join of two `alliance.` tables, shows
  which values of the join column occur. The fix sent that plan to review, and the example has the same plan.
- **Fix:** That fix is undone, because 0.4.0 lists this inference under "What stays possible": loaded rows can mark the match of
  one customer on a column that allows `join`, and `output` includes that use. A join on any other column, such as
  `balance: [aggregate]`, is a `policy_violation`. The review did not prevent the inference either: `count(*)` stayed exempt, and
  repeated rows are weights too. A query that names the requester's table or tests `_owner` still needs an officer.
- **Cost:** One sum can mark more matches than one count, as in 0.4.0.
- **Test:** `tests/integration/consent/test_documented_forms.py`
- **Failed attempts:** Requiring enough rows of other owners in each group: large weights dwarf them.

# A rule approved the requester's weights in a join of two `alliance.` tables

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A requester that is an owner could load weights whose sum shows which values of a join column occur.
- **Cause:** Such joins were exempt from the check of weights, since the manual's example has the same plan.
- **Fix:** Only counts and the limited table's own sums are exempt.
- **Cost:** If the requester or a recipient is an owner, that example needs an officer unless its key lists `join`.
- **Test:** `tests/unit/planner/test_failure_disclosure.py::test_weights_of_the_requester_in_a_join_of_two_alliance_tables_need_an_officer`
- **Failed attempts:** Requiring enough rows of other owners in each group: large weights dwarf them.

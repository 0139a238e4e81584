# Reading the requester's rows as `alliance.` lifted the limit on join columns

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** A rule approved a sum of the requester's weights, joined to a limited table on any column.
- **Cause:** The check looked only at tables that are named by their owner.
- **Fix:** `alliance.<table>` counts as the requester's table. The one exception is the manual's example: both tables
  are `alliance.`, and no condition tests `_owner`.
- **Cost:** More reviews.
- **Test:** `tests/unit/planner/test_failure_disclosure.py::test_alliance_table_has_the_weights_of_the_requester`
- **Failed attempts:** Without the exception, the manual's own safe form needs an officer. Within it, loaded weights can
  still mark matches on a column that allows `output`, as the manual states.

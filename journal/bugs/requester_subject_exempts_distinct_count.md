# Another owner's subject lifted the limit on `count(DISTINCT)`

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** The requester's bank named `balance` as its subject, and tested a guess against another bank's balances.
- **Cause:** The safe form exempted the contract's subject, whichever owner had named it.
- **Fix:** Only the evaluating owner's subject is exempt, also as a join column. A foreign subject that allows only
  `aggregate` needs an officer.
- **Cost:** More reviews.
- **Test:**
  `tests/unit/planner/test_failure_disclosure.py::test_subject_of_another_owner_is_not_counted_if_it_allows_only_aggregate`
- **Failed attempts:** None.

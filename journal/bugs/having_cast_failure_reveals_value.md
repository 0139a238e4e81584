# A listed cast failed in HAVING, on a group of one customer

- **Found by:** a model-run test of the limits of a policy.
- **Symptom:** 16 rule-approved runs gave an exact balance.
- **Cause:** Casts of dates and sums are total only within a range, and HAVING saw the groups that its own size filter
  exempts from the check.
- **Fix:** Each conversion is evaluated on the constant branches of CASE first. And the aggregates of a dropped group
  become NULL before any other filter reads them.
- **Cost:** A size filter beside another filter needs an officer if the query has no generated SQL.
- **Test:** `tests/unit/planner/test_failure_disclosure.py::test_having_never_reads_the_aggregates_of_a_dropped_group`
- **Failed attempts:** Checking constants alone is not enough: the requester can load a key that is out of range.

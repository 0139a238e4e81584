# One analyst's drafts delayed every other plan at the node

- **Found by:** a model-run test of limits and overload.
- **Symptom:** After 800 slow `explain` requests, another member's small run was still pending after 60 s.
- **Cause:** The planners' queues knew no requester.
- **Fix:** Each call is ranked by the number of calls that its analyst or member already has. One with fewer than 8 is
  admitted to a full queue. An abandoned draft is still planned, after the others' calls.
- **Cost:** Not measured.
- **Test:** `tests/integration/engine/test_fairness.py::test_plan_overtakes_the_queued_plans_of_another_requester`,
  `tests/simulation/alliance/test_fairness.py::test_plans_are_attributed_to_the_analyst_or_member_that_asks`
- **Failed attempts:** None.

# A trace over a LEFT JOIN never ended

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** A three-hop query computed until the job timeout with `share_join_keys`.
- **Cause:** The first frontier job evaluates the recursion without rows, on which it is endless.
- **Fix:** A recursion is traced only if fewer rows cannot give it more rows, or a counter bounds it. Otherwise the fragment is
  released whole.
- **Cost:** Owners release more rows for such a query. A bound such as `hop < 10` restores the trace.
- **Test:** `tests/unit/planner/test_determinism.py::test_trace_needs_a_recursion_that_ends_on_partial_rows`
- **Failed attempts:** None.

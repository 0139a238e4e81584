# A trace lost hops if its start rows tied

- **Found by:** a model-run test of saved steps and reuse.
- **Symptom:** A trace from each bank's ten riskiest accounts lacked rows.
- **Cause:** Each frontier job and the final job chose among the tied rows again.
- **Fix:** A frontier with a nondeterministic relation is not traced. No key is sent, and the fragment is released whole, as its
  flow allows.
- **Cost:** Owners release more rows for such a query. Sorting by all selected columns restores the trace.
- **Test:** `tests/unit/planner/test_determinism.py::test_trace_needs_start_rows_without_ties`
- **Failed attempts:** None.

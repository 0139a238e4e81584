# Preempted jobs restarted each other without end

- **Found by:** a model-run test of the fixes for long jobs.
- **Symptom:** Beside two analysts' long jobs, none of three other analysts' jobs of 20 s was ready after 150 s. No release
  had this bug.
- **Cause:** Each took the one free slot from another after 15 s.
- **Fix:** That time doubles for an analyst at each preemption, and the analyst with the fewest preemptions goes first.
- **Cost:** Not measured.
- **Test:** `tests/unit/runtime/test_preemption.py::test_finite_calls_finish_beside_endless_ones`
- **Failed attempts:** None.

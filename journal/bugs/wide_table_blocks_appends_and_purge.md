# A table with wide rows accepted no append and no deletion

- **Found by:** a model-run test of table changes.
- **Symptom:** Both were retried until they timed out, with an internal error of a worker.
- **Cause:** A row group of 131,072 rows exceeded the worker's memory limit, and a failed merge failed its append.
- **Fix:** The worker tries row groups of 16,384 and 2,048 rows. If those do not fit either, an append skips the merge,
  and a deletion is refused with that reason.
- **Cost:** Each failed try is wasted work; not measured.
- **Test:** `tests/unit/tables/test_wide_parts.py::test_wide_rows_are_written_in_order`,
  `tests/simulation/tables/test_late_changes.py::test_append_succeeds_although_its_parts_are_too_wide_to_merge`
- **Failed attempts:** None.

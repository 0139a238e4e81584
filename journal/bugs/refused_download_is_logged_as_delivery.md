# A download that its memory budget refused was logged as a delivery

- **Found by:** a model-run test of parallel downloads. No release has it.
- **Symptom:** The audit trail had 94 deliveries for 61 fetches.
- **Cause:** A download counted only from its first chunk. A burst passed the early check, took its permits, and failed the second check.
- **Fix:** A download reserves a whole chunk before its permits, and is never refused afterwards. A request that only such reservations keep out waits up to 5 s,
  since those of small results shrink at the first chunk.
- **Cost:** One user takes permits for at most 32 downloads at once at a node with the smallest budget. That [blocked unrelated downloads](paused_approver_blocks_unrelated_downloads.md), so the reservation now follows the permits.
- **Test:** `test_known_limits.py::test_download_that_exceeds_the_budget_is_not_logged_as_a_delivery`, `tests/unit/api/test_download_budget.py`

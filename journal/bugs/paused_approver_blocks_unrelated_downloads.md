# Downloads that waited for a paused approver blocked the user's other downloads

- **Found by:** a model-run test of a node's limits. No release has it.
- **Symptom:** While 100 one-row downloads waited for a paused member, 4 of 8 fetches of an unrelated result timed out after 15.5 s.
- **Cause:** The fix of [logged refusals](refused_download_is_logged_as_delivery.md) reserved 4 MiB before the permits, so 32 waiting downloads filled the user's share.
- **Fix:** A download reserves its memory after its permits and before its first chunk request, at which the escrow logs the delivery.
  If that fails, it returns the permits and makes no further attempt. A user whose share is already full is still refused before any permit.
  In the same case, 20 of 20 unrelated fetches took at most 0.02 s, and 800 stalled downloads still grow a node by 153 MiB (one run each).
- **Cost:** In a burst, a download may take permits and then be refused for memory. Its approvers log a `permit`, and nobody logs a `delivery`.
- **Remains:** A download keeps its reservation from its first chunk request on, also while a later attempt waits for a paused member.
- **Test:** `test_known_limits.py::test_downloads_that_wait_for_a_paused_approver_do_not_block_others`,
  `test_unused_delivery_permits.py::test_memory_refusal_is_not_retried_and_leaves_no_open_permit`

# An interrupted purge refused a run that had released nothing

- **Found by:** a model-run test of purges under crashes.
- **Symptom:** The owner's node was killed after its purge had deleted one file. A run that waited for another member's officer was then refused as `input_unavailable`.
- **Cause:** The purge deleted the files before it recorded the purged snapshots. Until it was resumed, the owner granted a permit on the old pin, and the missing file refused the run.
- **Fix:** The purge records the snapshots and stops their executions before it deletes a file. The run then gets [another pin](purge_refuses_pinned_run.md).
- **Cost:** No further ledger write. The deletion of the files now follows the wait for running streams. If one of their peers does not answer, the command waits for it twice.
- **Test:** `tests/simulation/tables/test_purged_files.py::test_another_node_completes_a_purge_in_batches`
- **Rejected, by reasoning:** Recording the snapshots without stopping the executions would still refuse an attempt that has its permit, and requests its rows later.

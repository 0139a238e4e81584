# A damaged cached output made rows leave again

- **Found by:** a model-run test of limits. It was a regression, which 0.6.0 does not have.
- **Symptom:** After three runs of a staged join, 16 bytes of each cached output were overwritten. The next run released 1.8 to 2.3 times the bytes with one owner node, and 1.14 times with three.
- **Cause:** The node verified a cached output at most once a minute. Within that minute only the sender found the damage, midstream, and the attempt restarted.
- **Fix:** That optimization is removed: every use verifies the output, in a thread, and a damaged one is scanned again. All eleven runs of the reproduction release 24,034,792 bytes.
- **Cost:** The [gain of the optimization](../busy-owner-cpu.md): about 10 ms of the node's CPU time for a stream of 24 MB of cache hits. It was not measured again.
- **Test:** `tests/integration/engine/test_scan_cache.py::test_damaged_output_is_scanned_again`. Its case with earlier hits replaces two tests that asserted the interval and the failed stream.
- **Failed attempts:** None. Two options were not built. Resuming at the damaged segment needs a repeated scan to yield the same segments, which a scan on several threads does not promise.
  A file's modification time shows a write by another process, but not a failing disk.

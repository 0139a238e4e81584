# Beside a second writer, a merge or an upsert repeated until the disks were full

- **Found by:** a model-run test of loads at several nodes.
- **Symptom:** With small appends at another node, eight appends of 2 MB timed out and left 993 MiB on each node. A feed of
  small upserts kept a large upsert from finishing, which rewrote its table on every retry.
- **Cause:** All tables share one sequence of versions, so the faster writer won each one. Each attempt merged again, and each stale
  retry rewrote again. Nothing deleted those parts. Only appends yielded, and any upsert made a concurrent one stale.
- **Fix:** See [competing writers](../competing-writers.md).
- **Cost:** See the same entry.
- **Test:** `tests/simulation/tables/test_competing_writers.py`

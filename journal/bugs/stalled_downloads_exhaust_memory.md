# Stalled downloads took memory without a bound

- **Found by:** a model-run test of a node's limits.
- **Symptom:** 800 downloads that nobody read grew a node by 2.7 GiB, although `limits.memory_bytes` was 1 GiB.
- **Cause:** Each holds a chunk of 1 MiB in about 3.4 copies, and only requests were counted.
- **Fix:** Downloads share an eighth of `limits.memory_bytes`, at least 256 MiB. A user who holds as much as remains free gets `overloaded`, which the client retries.
  A user's first download is always admitted, and a result of one chunk counts by its size. The same node now grows by 150 MiB.
- **Rejected:** A timeout would end a slow reader's download, and would not bound the memory meanwhile. One shared counter would let one user refuse all others.
- **Remains:** A tokenized download is admitted by its first chunk, and later holds a whole batch.
- **Cost:** With 4 GiB, one user has at most 64 large downloads open at a node, and then waits for small ones too.
- **Test:** `tests/unit/api/test_download_budget.py`, `test_known_limits.py::test_buffers_of_stalled_downloads_fit_the_memory_budget`

# Concurrent loads in one process could fail

- **Found by:** a model-run test of loading and the connectors.
- **Symptom:** With a short thread switch interval, 5 of 1,200 loads from 16 threads failed with "dictionary changed
  size during iteration".
- **Cause:** All loads wrote their parts to fsspec's process-wide memory store, which iterates its files without a lock.
- **Fix:** Each load has its own store.
- **Cost:** None expected; not measured.
- **Test:** `tests/unit/loading/test_temporary_copies.py::test_load_is_independent_of_the_memory_files_of_other_threads`
- **Failed attempts:** None.

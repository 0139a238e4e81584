# Concurrent staged runs used up an escrow node's descriptors

- **Found by:** a model-run test of the executor's limits.
- **Symptom:** One run held 4,127 descriptors. Eight at once released their rows up to 8.8 times under a limit of 16,384.
- **Cause:** A receiver opened a file for each bucket of a request, and nothing admitted staged runs by descriptors.
- **Fix:** The inputs of a stream share files, and the coordinating node [admits runs](../admission.md). The eight now release their rows once.
- **Cost:** A spent bucket stays on the disk until its file's other buckets are spent. Sixteen joins took 7.2 s and 475 MiB before, and 7.2 s and 478 MiB after, with 291 instead of 1,982 descriptors.
- **Test:** `test_buckets.py::test_stream_of_many_buckets_holds_few_descriptors`, `tests/simulation/alliance/test_staged_run_admission.py`

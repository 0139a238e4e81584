# A burst of small results made their runs start again

- **Found by:** a measurement of the results that await replication, at four times the admitted jobs.
- **Symptom:** 768 runs with results of under 1 MiB, at an escrow whose nodes send 40 Mbit/s, released their rows 5.2 times on average and up to 15 times. A node grew to 2.3 GiB. 192 runs did neither.
- **Cause:** A job left every queue before its result was copied. A small result travels inside its request, and a connection rejects requests once 64 MiB are queued.
  That rejection counted as a failed copy, so the result was discarded.
- **Fix:** A job returns only its memory before the copies. A rejected copy is repeated until a majority has one; after that the node fetches the blob by itself. Each run now releases once, and the peak is 450 MiB.
- **Cost:** The burst took 85 to 106 s instead of 78 and 81 s, on a busy machine. While copies are slow, further jobs wait in `admission`, before any release.
- **Tests:** `test_staged_run_admission.py::test_results_that_await_their_copies_count_as_admitted_jobs`, `test_blobs.py::test_commit_waits_at_a_full_backlog_only_for_a_majority`, `test_failed_call_references.py`
- **Failed attempts:** The first version with retries peaked at 1.7 GiB. Each rejection's traceback kept the encoded request in a reference cycle, until a garbage collection.

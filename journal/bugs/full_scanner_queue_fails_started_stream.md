# A full scanner queue failed a stream that had sent rows

- **Found by:** reading why an overloaded owner counts toward a run's 50 failures. It was not reproduced on real nodes.
- **Symptom:** A stream's later task is rejected if 1,024 of the analyst's tasks wait for a scanner. The escrow repeats the whole attempt after an overload that follows rows.
- **Cause:** The queue's limit applied to every task, and not only to new streams.
- **Fix:** A rejected task waits until its output is next. If the stream has sent rows, it then asks again every 0.1 s. A new stream is still rejected, and the escrow asks again without a release.
- **Cost:** None without a rejection.
- **Test:** `tests/unit/owner/test_transfer_stalls.py::test_stream_that_has_sent_rows_waits_at_a_full_scanner_queue`
- **Failed attempts:** None.

# The link's queue refused streams that had begun

- **Found by:** a model-run review of the code. It was not reproduced on real nodes.
- **Symptom:** An analyst's 1,025th waiting stream would fail as overloaded, after it had sent rows.
- **Cause:** A stream queues again for each batch, and that queue had the length limit of a queue for new work.
- **Fix:** The queue has no limit. The node still admits at most 2,048 streams.
- **Cost:** None is expected; it was not timed.
- **Test:** `test_no_admitted_stream_is_refused_by_the_link`

# A thread closed a block's file while a stream passed it on

- **Found by:** a model-run test of the core, once, in a burst with revocations and node faults.
- **Symptom:** `ValueError: I/O operation on closed file` in the log, from a shuffle stream. No result was wrong.
- **Cause:** By reading: a stream checks that its files are open just before it passes them to the sender. A thread closes a deleted part's file, and could do so between the two.
- **Fix:** The event loop closes the file itself. The thread closes a duplicate, which frees the pages.
- **Cost:** One `dup` and one `close` per deleted file. That was not timed.
- **Test:** `tests/integration/engine/test_temporary_files.py::test_deleted_part_is_closed_on_the_event_loop`
- **Failed attempts:** None. The race itself was not reproduced.

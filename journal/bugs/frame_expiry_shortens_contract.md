# A 90-day monitor silently expired with its frame

- **Found by:** model-run tests of the clients and the console.
- **Symptom:** A corrected submission under the same idempotency key, or a `valid_for` typed after **Attach…**, gave a schedule of 25 hours.
- **Cause:** The frame kept the expiry of its first upload, and `bind_attachments` shortened the contract to it.
- **Fix:** A contract that would outlast a frame names a renewal: a copy whose id derives from the frame's (`runs/frames.py`). A repeated upload extends the same chain, so a key stays usable. An attached run cannot be renewed, so a standing contract that it would shorten by over an hour is refused.
- **Cost:** A renewal stores the rows again, at most once an hour for one `valid_for`. Nodes of 0.6.0 read it as an ordinary frame.
- **Test:** `test_frame_lifetimes.py` in `tests/integration/analyses` and `tests/integration/console`.
- **Failed attempts:** Two designs were rejected unbuilt. Refusing the contract would break each `rerun` after the first hour. Putting `valid_for` into the frame's id would not help the console, and would make a retry at a node of 0.6.0 a conflict.

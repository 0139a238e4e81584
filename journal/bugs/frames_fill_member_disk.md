# One analyst's explanations filled the member's disks

- **Found by:** a model-run test of the known issues.
- **Symptom:** 16 explanations with a 40 MB frame stored it 16 times for 30 days, and an admin's load failed.
- **Cause:** `explain` uploaded a frame as `submit` does, and nothing counted a user's frames.
- **Fix:** The client's `explain` stores only the columns and the row count. A user's unexpired frames are limited to 5,000, to 4 GiB, and to what each node has free above its reserve, so one user takes at most half of it. Their records are open in a group per user, and the next upload closes the expired ones.
- **Cost:** An upload reads that group from a majority, and one user's uploads commit in turn at each node. The console's **Attach…** still stores the file, within the quota.
- **Test:** `test_explanation_stores_no_rows` in `tests/integration/analyses/test_frame_lifetimes.py`, and `tests/unit/runs/test_frames.py`.

# A stalled download stayed at a gateway that could not deliver

- **Found by:** a model-run test of the fix for queued downloads, behind HAProxy. No release has it.
- **Symptom:** When one gateway lost its path to the escrow, downloads of 40 kB timed out after 60 s. A revocation's acknowledgment took about 15 s instead of 4 s.
- **Cause:** The client took any byte of another download as proof of a queue, and kept waiting without sending its receipt.
- **Fix:** That change [was undone](one_url_abandons_queued_downloads.md). In one run each, all 799 downloads then succeeded within 10.0 s, and the acknowledgment took 3.8 s.
- **Cost:** Downloads that queue for over 5 s are again delivered many times, as in 0.6.0.
- **Test:** `tests/unit/api/test_stalled_downloads.py`

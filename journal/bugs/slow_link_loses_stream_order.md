# On a slow link, small streams lost their priority

- **Found by:** a model-run review, on a modeled link. `python -m bench.link --megabits 50 --large-megabytes 8` then showed it on real nodes of 0.6.0.
- **Symptom:** Beside 16 large analyses, a small one took 4.1 to 6.0 s instead of 0.45 s.
- **Cause:** A batch gave up its turn after 0.5 s, even with progress. Below about 400 Mbit/s every batch took that long, so all streams wrote at once.
- **Fix:** A batch keeps its turn. The [sender](../link-pacing.md) orders the batches, and adds a turn for each one that its connection holds back. The small analysis now takes 1.2 to 1.7 s.
- **Cost:** The link is 97 to 98% busy instead of 100%.
- **Tests:** `tests/faults/test_full_link.py`, `tests/unit/owner/test_link_writer.py`, `tests/unit/owner/test_pacing.py`

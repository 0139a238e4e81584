# Concurrent runs exceeded the byte quotas and max_running

- **Found by:** a model-run test of the known issues.
- **Symptom:** Forty runs at once released up to 20 times, and stored 38 times, a quota of 5 MB. Three or four runs executed under `max_running: 2`.
- **Cause:** Quotas counted only closed releases and stored objects, at admission, and at one replica.
- **Fix:** Streams, results and permits need [a reservation at one node of the member](../quota-reservations.md).
- **Cost:** Under a quota, one internal call per stream, result or permit, and at most 32 open streams per requester. A run may now be refused after it has started.
- **Test:** `tests/simulation/alliance/test_concurrent_quotas.py` and `tests/unit/consent/test_release_reservations.py`
- **Failed attempts:** The first version read the quota from each node's cached policy. A node that had approved nothing since the change had none, so it granted five slots
  of two, and sent the streams that another replica had denied. And a denied window was admitted again by its lagging node, which made 19 releases for 10 windows.

# Any byte quota limited a requester to 32 open streams

- **Found by:** a model-run test of the core. It was a regression of [the reservations](../quota-reservations.md), which 0.6.0 does not have.
- **Symptom:** Under a quota of 1000 GB a day, 60 runs of 10 MB went to an escrow with a slow link. A colleague's one-row query took 1 to 36 s, and 0.1 to 0.2 s without the quota.
- **Cause:** Every stream reserved at least 1/32 of the limit, in case its estimate was wrong.
- **Fix:** That minimum is now at most the size of the scan's candidate parts, or 16 MiB if they are smaller. A new stream also counts each open one with no more than its own minimum,
  or that stream's estimate. So selective scans of large tables limit each other, but no small stream. The one-row query takes up to 0.1 s, as without the quota.
- **Cost:** One number in a request. Under a quota above 512 MiB, more than 32 streams can exceed their reservations: those that compute values much larger than their parts,
  or whose parts compress far better than the stream does.
- **Test:** `tests/unit/consent/test_release_reservations.py`: `test_streams_wait_only_if_open_ones_can_use_the_limit` and `test_small_streams_do_not_wait_for_selective_scans_of_large_tables`
- **Failed attempts:** None. A stream that extends its reservation as it sends would need no minimum. It was not built, since it could be refused midway, after a release in vain.

# An idle node keeps the archive files that it has read (open)

- **Found by:** a model-run test of overload, with one run for each release.
- **Symptom:** An audit listing of 88 archive files raised a node's resident memory from 66 to 208 MiB, and it was 205 MiB after 2 idle minutes. With 0.6.0 and 93 files, it rose from 63 to 108 MiB, and was then 105 MiB.
  The listing took 9 instead of 37 s.
- **Cause:** Only a ledger write schedules the release of the caches, as in 0.6.0. The cache now holds 128 files instead of 24.
- **Not tried:** Scheduling the release after a read too. It is not measured whether the allocator would return the pages.
- **Rejected, by reasoning:** A cache of 24 files would bring back the [repeated decoding](archive_passes_repeat_and_fill_the_event_loop.md) under concurrent listings.
- **Test:** `test_idle_node_clears_the_archive_cache_after_a_read`, an expected failure.

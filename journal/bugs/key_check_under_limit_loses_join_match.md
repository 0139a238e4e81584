# A join under `ORDER BY ... LIMIT` lost rows

- **Found by:** two model-run tests, of query answers and of a lookup's first run.
- **Symptom:** The latest 100 payments, joined to their accounts, were 99 rows, without an error. It took three replicas, or one node whose key
  index was built during the run.
- **Cause:** A key check passes a key that names another owner's account if that owner has released a row with the same key. The owner then
  scans again for its own keys, and the check assumes that they cover every released row. Both scans skip the parts past the limit, but each
  decides that by itself: from its part range, from the indexes that exist at that moment, and from whether its estimate was preempted.
- **Fix:** After a check, the owner collects its keys from all rows that pass the filter. That set covers any division of the release.
  A join that equates `_owner` keeps the limit: it needs only the keys of the first rows, which every plan has.
- **Other options:** Giving both scans one plan needs the escrow to return each replica's part list, which changes the protocol. Removing the
  exemption from the check changes the plan's digest, so stored contracts and 0.6.0 nodes would disagree with it.
- **Cost:** The key scan reads the whole filtered source. If that exceeds 64 MiB, the owner releases the whole target, as without the optimization.
- **Test:** `tests/differential/test_limited_joins.py`. Before the fix its generator differed in 24 of 144 runs, and after it in none.
- **Wrong guesses:** The generator's first version differed in 0 of 216 runs, and its second in 1 of 216. The shared account must occur at its own
  owner just past the parts that the limit needs, and the limit must need two parts, or there is only one part range.
- **Other pairs of scans:** Shared keys and traces come from rows that the escrow has staged, and so need no second scan. Two replicas' own keys
  need not agree. Buckets of one part range can come from two scans: see [the next entry](buckets_of_two_scans_lose_distinct_rows.md).

# Buckets from two scans could lose distinct rows

- **Found by:** a model's reading of the scans that are assumed to agree. It was shown on the scans' SQL, and not on running nodes.
- **Symptom:** With the buckets of one part range taken from two scans, 11 of 100 distinct groups were in neither.
- **Cause:** An owner sends one row for all that agree on expressions such as `a >= 0`, with the minimum of `a`. With two such columns, the row
  combines two minimums and exists only for one division of the parts into tasks. If no key decides the bucket, those columns do. Another replica,
  a preempted estimate or retained parts give another division.
- **Fix:** A scan for buckets drops that reduction if it has two minimums and its rows are spread by their columns. With one minimum, every
  division has the lowest row. Partial aggregates were already excluded from the hash, and every division has a limit's first rows.
- **Other option:** Excluding the minimums from the hash changes `keys_digest`, so stages would stop during an upgrade. The stage planner also
  does not know the reductions, and would have to plan twice.
- **Cost:** Such a run releases the duplicates too.
- **Test:** `tests/integration/engine/test_bucket_divisions.py`

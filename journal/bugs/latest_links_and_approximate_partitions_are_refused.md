# Loads refused `latest` links and approximate partitions, and two checks were slow

- **Found by:** a model-run comparison of the clients with 0.6.0.
- **Symptom:** A glob beside `latest.csv` or `latest -> day=13` was refused. So were `hour=2026-01-13-10`, `country=de` and `region=NULL` over a file's own column.
  `day=20260113` over 400,000 zoned times took 24 s instead of 0.4 s, and one row of a struct with 80 numbers 8 s instead of 0.7 s.
- **Cause:** Only links to directories with equal partitions counted as aliases. The comparison knew few spellings, and tried 105 offsets for each distinct time.
  The check for unquoted sequences ran a query for each field.
- **Fix:** A glob ignores a link to a file that it also matches directly, unless the link states another partition. The comparison knows years, ISO weeks, hours, case, `+`, leading zeros and
  the names of NULL. It first compares prefixes, and then one time for each minute. One query finds whether any row may have a sequence.
- **Cost:** None measured. In one run on shared cores, 100,000 times take 0.5 s of CPU time (0.4 s under `day=2026-01-13`).
  Converting the struct takes 1.9 to 2.3 s, against 1.3 to 1.4 s in 0.6.0 (three alternating runs).
  The difference is the parsing and binding of each field's conversion.
- **Test:** `tests/unit/loading/test_equivalent_spellings.py`. The struct's query count has no test.
- **Failed attempts:** None.

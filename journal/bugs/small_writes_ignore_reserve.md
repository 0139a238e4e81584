# Small appends and rewrites ignored the disk reserve

- **Found by:** a model-run test on volumes of 1,100 MiB.
- **Symptom:** Appends of up to 1 MiB were acknowledged until no byte was free. An upsert left 562 MiB instead of 1 GiB.
- **Cause:** Only uploads were checked, and only those above 1 MiB.
- **Fix:** Every new part and frame checks all nodes that answer, and counts the parts that its node is writing. A rewrite first checks its
  total. An append skips a merge that does not fit. The client discards the uploads of any refused load.
- **Cost:** One more round trip for a small append; see [the figures](../competing-writers.md#cost). A purge that rewrites a part is refused
  at the reserve too, and a run that needs a temporary copy waits. Nodes do not know of each other's unfinished parts, so each can exceed the reserve by its own.
- **Test:** `test_every_writer_checks_the_reserve` and the two tests after it in `tests/simulation/tables/test_competing_writers.py`
- **Failed attempt:** Refusing at any node below the reserve failed `test_full_disk_loses_nothing`: one full disk stopped every small load of its bank.
  A minority with less than 64 MiB free now counts as down for writes of up to 1 MiB.

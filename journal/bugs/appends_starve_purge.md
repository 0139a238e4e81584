# Appends at another node starved a purge

- **Found by:** a model-run test of purges during steady appends.
- **Symptom:** Under about 10 appends a second on a busy machine, a purge of a table with several hundred loads did not finish.
- **Cause:** Reading the history took about 0.15 s, so an append won each catalog version. Other nodes paused their appends only for
  a stale change, and appends without matching rows do not make a purge stale.
- **Fix:** A change with `expected_snapshot_id` also pauses them after three lost attempts. Six such purges then took 2.7 to 7.0 s.
  That pause lasted 2 s, so a slower attempt still lost. The change now renews it every second, and starts it as soon as its lost
  attempts have taken 2 s. The pause ended after 20 s, since a client times out after 30 s, so a still slower
  attempt never won. That limit now [doubles](../competing-writers.md) whenever an attempt exceeds it and loses.
- **Cost:** Appends wait for that change, possibly beyond their client's timeout, and each second adds a ledger record.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_appends_at_another_node_do_not_starve_a_slow_purge`
- **Failed attempts:** Removing a wait for another member's time changed nothing.

# A change that a paused node writes late is audited at the time of its checks

- **Found by:** a model-run simulation of delayed requests.
- **Symptom:** A revocation that was written 20 s after its checks has the earlier `recorded_at`.
- **Cause:** The copies of a request agree on the whole record, with its time, before any of them writes it.
- **Fix:** [None is known](../limits/record-times.md#a-late-write).
- **Test:** `tests/simulation/alliance/test_late_requests.py::test_delayed_change_is_audited_at_the_time_of_its_write`
- **Failed attempts:** Setting the time just before the write was considered, not built. It would pass the test, but a node can
  equally pause between reading its clock and sending the write. Only replicas could date the write, and they must store equal
  records.

# Concurrent purges failed with a false checksum error

- **Found by:** a model-run test of request histories under faults.
- **Symptom:** Over 40% of the calls failed without any fault.
- **Cause:** One purge deleted the parts that the other was reading.
- **Fix:** A change that loses a part starts again from the current snapshot.
- **Cost:** None.
- **Test:**
  `tests/simulation/tables/test_late_changes.py::test_copy_of_a_purge_succeeds_although_the_other_copy_deleted_its_input`
- **Failed attempts:** None.

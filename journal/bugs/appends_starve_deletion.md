# Steady appends made every try of a deletion stale

- **Found by:** a model-run test of the changes of this release.
- **Symptom:** With eight loaders, `delete_rows` failed after 100 tries. No release had this bug.
- **Cause:** An append always committed between a refusal and the client's next request.
- **Fix:** After such a refusal, the node keeps its catalog lock for up to 2 s for the request that names the new
  snapshot.
- **Cost:** A stale request that is not repeated delays that node's table changes by 2 s.
- **Test:**
  `tests/simulation/tables/test_late_changes.py::test_next_request_of_a_stale_deletion_precedes_the_waiting_appends`
- **Failed attempts:** None.

# A finished run could not be attached at a node that lacked its outcome

- **Found by:** a simulation that was written for another bug.
- **Symptom:** The driver failed just after it had reported `ready`. A submission that attached the run was refused with "has no result yet", for good under its idempotency key.
- **Cause:** The schema's delivery read only the local replica, whereas a status asks a majority.
- **Fix:** It first reads the status.
- **Cost:** One more call for an attached run of another member.
- **Test:** `tests/simulation/alliance/test_liveness.py::test_finished_run_is_attached_at_a_node_that_lacks_its_outcome`

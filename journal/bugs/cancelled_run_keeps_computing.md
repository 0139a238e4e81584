# A cancelled run kept computing

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** After the driver's node had failed, the escrow finished the job and saved its step.
- **Cause:** Only a node whose own driver had called the escrow stopped the job.
- **Fix:** The node that records a cancellation tells all of the contract's escrows, and closes the run's permits.
- **Cost:** More small messages for each refused run.
- **Test:** `tests/simulation/alliance/test_withdrawals.py::test_cancellation_at_another_node_stops_the_job`
- **Failed attempts:** None.

# A run of an approved contract read `pending_approval` while an owner was down

- **Found by:** a model-run review of the known issues.
- **Symptom:** The state suggested that an officer had to act.
- **Cause:** Each run asks every approver for its snapshots, and the driver knew nothing of earlier runs.
- **Fix:** The record that marks an approved standing contract is now written for each contract with several runs. With it, a failed call to an approver makes the state `running`.
- **Cost:** One small record per such contract. A contract that was approved under 0.6.0 gets it with its next run.
- **Test:** `tests/simulation/alliance/test_escrow_outages.py`

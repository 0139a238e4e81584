# `end-recovery` continued with blank ledgers beside the backup of a revoked node

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** The only backup was of a node that was later revoked. With it restored and running, `end-recovery` exited with 0, and the member had no table.
- **Cause:** The check for excluded nodes exempted every revoked key, so that a thief cannot block a recovery.
- **Fix:** A revoked node counts while no reachable ledger has a history. The error says how to give the backup the current keys.
- **Cost:** A stolen node that runs at its old address blocks a recovery from blank ledgers, until it is stopped or its address is moved.
- **Test:** `tests/integration/operations/test_key_change_faults.py::test_recovery_does_not_end_with_blank_ledgers_beside_a_revoked_backup`
- **Failed attempts:** None.

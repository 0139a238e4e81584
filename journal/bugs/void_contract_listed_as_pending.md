# After a rollback, a void contract was listed as pending

- **Found by:** a model-run test of request histories.
- **Symptom:** It read `pending`, or `withdrawn` once its run had ended, although no officer could approve it.
- **Cause:** Only a decision's guard was compared with the hold.
- **Fix:** An undecided contract that does not name the latest hold reads `revoked`.
- **Cost:** One ledger read per such contract in a list.
- **Test:** `tests/simulation/alliance/test_after_restore.py::test_pending_contract_from_before_a_rollback_is_not_listed_for_review`
- **Failed attempts:** None.

# A backup of a briefly unreachable node restored a catalog without any usable table

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After the restore, every listing failed with "snapshot does not exist".
- **Cause:** A replica has gaps until anti-entropy fills them, so its catalog can name records that it lacks.
- **Fix:** A stopping node first pulls the logs of a majority. A backup fails if its ledger lacks a record of a current
  table.
- **Cost:** A stop takes up to 5 s longer while most peers are silent.
- **Test:** `tests/unit/node/test_backup.py::test_backup_of_a_ledger_with_a_gap_fails`,
  `tests/simulation/ledger/test_recovery.py::test_stopping_node_copies_the_records_that_it_has_missed`
- **Failed attempts:** None.

# `end-recovery` continues with blank ledgers while the nodes with data are stopped

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** Two replacements ended the recovery. The third node then moved the only ledger and tables to `abandoned/`.
- **Cause:** Only a running node with another certificate prevents that.
- **Fix:** None for replacements. [Directories that have never started](end_recovery_accepts_never_started_directories.md) are refused, since an operator may not know that they are blank.
- **Test:** `test_forced_recovery_of_replacements_keeps_the_records_of_a_returning_node`, an expected failure.
- **Failed attempts:** For a while, the command refused whenever a node was unreachable and no reachable one had a whole ledger. The replay of earlier bugs showed that this
  reopened [one of them](end_recovery_impossible_after_replacing_majority.md): a running majority could no longer end its wait, which the manual promises.
  The reachable nodes see the same in both cases. The operator has replaced a majority, which is outside the durability promise, and has confirmed that changes
  on the missing nodes may be lost. Nothing is deleted. So the refusal was undone. Adopting the returning ledger would undo the changes made since.

# `end-recovery` accepted directories that had never started

- **Found by:** a model-run test of the refusal of blank ledgers.
- **Symptom:** Two machines returned with images from before their first start while the third was stopped. The command succeeded, and the third then set the only real ledger aside.
- **Cause:** `member init` marks a ledger as complete.
- **Fix:** On such a directory, the command needs the record of a history, which the first start of all nodes writes.
- **Cost:** A new member cannot force its first start while a node is missing. The test of clocks that differ by seconds did that, and now starts from a crash.
- **Test:** `test_recovery_does_not_end_with_directories_that_have_never_started`

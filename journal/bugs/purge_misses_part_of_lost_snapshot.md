# A purge missed a part whose columns only a lost snapshot had

- **Found by:** a model-run review of purges.
- **Symptom:** After the loss of most disks, the purged rows stayed in the file of an earlier replacement.
- **Cause:** A purge finds parts by the columns of the table's surviving snapshots.
- **Fix:** If a snapshot of the table or a catalog version is lost, the purge adds the columns of each older part that no surviving
  snapshot has, unless they are those of another table with such a loss. It also keeps what an undo of another table can restore.
- **Cost:** A purge looks up each recent snapshot of its table before it commits. Not measured. After such a loss it may delete
  unused uploads with other columns. If two tables have lost snapshots, only columns tell their lost parts apart.
- **Test:** `tests/simulation/tables/test_lost_snapshots.py::test_purge_finds_the_part_of_a_lost_replacement_and_keeps_other_tables`
- **Failed attempts:** None. Storing the columns in the catalog version was rejected, since that can be lost too.

# A purge left the table's rows in a node's `abandoned/` directory

- **Found by:** a model-run review of the fix that keeps ledger histories apart, which introduced it. No release had it.
- **Symptom:** A node that had set its ledger aside kept the parts of its lost loads after every purge.
- **Cause:** A purge deletes the parts that the current ledger lists, and it lists none of these.
- **Fix:** The node notes the purges that its old ledger had. Each other purge, earlier or later, deletes the abandoned parts
  whose columns are a subset or a superset of the table's, and unreadable ones. Results never move to that directory.
- **Cost:** A node with that directory looks up its catalog version every second. Not measured.
- **Test:** `tests/integration/operations/test_histories.py::test_purge_deletes_abandoned_parts_of_its_table`
- **Failed attempts:** None.

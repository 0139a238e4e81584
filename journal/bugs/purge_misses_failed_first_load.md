# A purge cannot delete the parts of a failed first load

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** A table's first load uploads parts and fails. A purge answers that the table does not exist, so the parts stay until
  retention deletes them. After a load of one row with the same columns, a purge deletes them.
- **Cause:** A purge is an option of `delete-rows`, and selects unused uploads by the columns of its table.
- **Fix:** [Uploads name their table](purge_keeps_wider_upload.md). A purge accepts a name that an upload or a recent catalog version
  has, so it also erases a dropped table.
- **Test:** `tests/simulation/tables/test_purge_leftovers.py::test_purge_deletes_the_parts_of_a_failed_first_load`
- **Failed attempts:** None. Rejected: accepting every name would report a misspelled erasure as a success.

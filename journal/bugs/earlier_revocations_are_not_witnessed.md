# Revocations from before 0.6.0 were in no witness

- **Found by:** a model-run test of the operator's tools.
- **Symptom:** After an upgrade and the loss of all disks, only later revocations were restored, and a revoked table was released.
- **Cause:** Only new revocations got the record that puts them on a witness's list.
- **Fix:** Every start adds that record for each revoked scope that lacks it, and then sends every peer a witness. No marker ends
  this, so it also covers members that ran 0.6.0, and restored backups.
- **Cost:** Each start reads the records of all scopes other than contracts; not timed.
- **Test:** `tests/simulation/membership/test_documents.py::test_witnesses_list_the_revocations_of_earlier_releases`
- **Failed attempts:** None.

# A key that 0.4.0 had stored for another table refused a repeated load

- **Found by:** a model-run test of the changes of this release.
- **Symptom:** The error said "used for another load". No release had this bug.
- **Cause:** The keys of 0.4.0 do not include the table.
- **Fix:** Its loads of other tables are skipped.
- **Cost:** One more ledger read per load of such a table.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_key_is_shared_by_admins_and_independent_of_the_encoding`
- **Failed attempts:** None.

# A deletion with a time-based condition kept matching rows

- **Found by:** a model-run test of table changes. The bug came with the check for stale requests, and was never released.
- **Symptom:** After a deletion by `expires_at < now()` had failed over, a later purge with that text removed none of the 1,000 rows that had expired since.
- **Cause:** A node kept the match counts of a stale deletion by table and condition, without an expiry.
- **Fix:** Only a request that names the refusal's snapshot id reuses them, and only within 2 s.
- **Cost:** A slower retry scans the table again. Not measured.
- **Test:** `tests/simulation/tables/test_late_changes.py::test_later_deletion_evaluates_the_condition_of_a_stale_one_again`
- **Failed attempts:** None.

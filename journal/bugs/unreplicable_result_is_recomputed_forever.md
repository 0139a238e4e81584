# A result that no majority could store was recomputed without limit

- **Found by:** a model-run test of limits and overload.
- **Symptom:** With two of three escrow nodes full, one run caused over 40 releases in 45 s, and left as many results, 1.7
  GB, on the third node.
- **Cause:** The failed replication was a plain retryable error, and nothing deleted the result's file and record.
- **Fix:** It counts as a full disk, which refuses the run once every node has failed. The result is deleted. Attempts that
  fail in any other way after requesting their inputs are spaced out, and the 50th refuses the run.
- **Cost:** A lasting failure that releases rows in each attempt refuses the run before it expires.
  A run may resume up to 10 minutes after such a failure has ended.
- **Test:**
  `tests/simulation/tables/test_disk_reserve.py::test_result_that_would_take_the_reserve_of_a_majority_is_not_stored`,
  `tests/simulation/alliance/test_retries.py::test_result_that_cannot_be_stored_is_deleted_and_recomputed_a_limited_number_of_times`
- **Failed attempts:** None.

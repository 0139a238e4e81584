# The endless queries of three analysts blocked all small jobs for an hour

- **Found by:** a model-run review of the job limits.
- **Symptom:** A fourth analyst's job, or scan, waited until one of theirs reached `limits.job_timeout_seconds`.
- **Cause:** Only two analysts' shares are exempt from a queue's capacity, and nothing took a worker back.
- **Fix:** Once every small job of a node has run for 15 s, the newest is stopped and queued again, and its slot serves the
  analysts who have none. Small scans and estimates do the same. A full admission queue admits one more job per analyst after
  5 s. The endless large jobs of three analysts still block other large jobs.
- **Cost:** The stopped job loses its progress. Its inputs stay staged.
- **Test:** `tests/integration/engine/test_fairness.py::test_endless_jobs_of_three_analysts_yield_to_a_fourth`,
  `tests/integration/engine/test_fairness.py::test_endless_scans_of_three_analysts_yield_to_a_fourth`,
  `tests/unit/escrow/test_runaway_requesters.py::test_queued_jobs_of_three_analysts_do_not_keep_out_a_fourth`
- **Failed attempts:** None.

# A submission that lost its idempotency key to a refusal stayed listed

- **Found by:** a model-run review of the known issues.
- **Symptom:** If its node failed before it discarded the contract, officers saw a contract without a run.
- **Cause:** After a refusal, a submission proposed the same contract for the next run id. So the refusal did not prove that the contract had lost.
- **Fix:** It drafts a new contract for each run id, and the record's subject says so. A record of 0.6.0 lacks that mark, and is still listed.
- **Cost:** A second draft when two requests with one key race and the other is refused.
- **Test:** `tests/simulation/alliance/test_late_requests.py`

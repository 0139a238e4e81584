# One submission that attached a run logged several deliveries

- **Found by:** an integration test on a busy machine, whose check was then weakened.
- **Symptom:** The escrow had several `delivery` records with the filter `false` for one submission.
- **Cause:** There are two.
  - A draft fetches the schema first. After any retryable failure, such as an owner whose catalog is unknown, each retry of the client fetched it again.
  - An approver fences a permit that is over 5 s old if its holder is silent. The gateway then drops the reply, and the client retries. With pauses of up to 2.5 s at the gateway,
    none of 44 submissions repeated a delivery. With pauses of up to 7 s, one of nine did.
- **Fix:** A draft first waits for the catalogs of the owners that its SQL names, and then delivers each schema once per request. Nothing is kept for another request.
- **Cost:** If an owner's catalog is unknown, the draft parses its SQL once more, and no longer overlaps the catalog's request with the delivery. While that owner is down, a revoked origin reads as a timeout.
- **Test:** `test_retries_of_a_submission_neither_deliver_nor_keep_the_attached_schema`. `test_revoking_an_origin_ends_every_derived_result` expects exactly one record.
  With nodes paused for over 90% of the time, each of 95 submissions logged one: 49 with pauses of up to 1.2 s at the gateway, 36 with 2.5 s at the escrow, and 10 with 1.2 s at all four members.
  The attempts that failed there had no permits yet, and so no record.
- **Failed attempt:** Keeping the schema for 60 s after a retryable failure. A model-run test of consent then read a revoked result's column names with `explain`, 10 s after the acknowledgment.
- **What remains:** After a fence, another retryable failure of the draft, or for a copy of the request at another node, the escrow sends the schema a second time. Omitting that record would hide a release,
  and using the reply after its fence would break P2.

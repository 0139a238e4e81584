# One submission that attached a run logged several deliveries

- **Found by:** an integration test on a busy machine, whose check was then weakened.
- **Symptom:** The escrow had several `delivery` records with the filter `false` for one submission.
- **Cause:** There are two.
  - A draft fetches the schema first. After any retryable failure, such as an owner whose catalog is unknown, each retry of the client fetched it again.
  - An approver fences a permit that is over 5 s old if its holder is silent. The gateway then drops the reply, and the client retries. With pauses of up to 2.5 s at the gateway,
    none of 44 submissions repeated a delivery. With pauses of up to 7 s, one of nine did.
- **Fix:** The gateway keeps the schema until the draft has ended with anything but a retryable failure, and for at most 60 s after its last use.
- **Cost:** If an origin is revoked between two tries, the run is refused instead of the submission.
- **Test:** `test_retries_of_a_submission_deliver_the_attached_schema_once`. `test_revoking_an_origin_ends_every_derived_result` expects exactly one record again.
- **What remains:** After a fence, or for a copy of the request at another node, the escrow sends the schema a second time. Omitting that record would hide a release,
  and using the reply after its fence would break P2.

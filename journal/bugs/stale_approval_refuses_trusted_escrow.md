# A run was refused although every owner trusted one of its escrows

- **Found by:** a model-run test of approvals and policies.
- **Symptom:** Both owners moved their trust to the contract's second escrow during a review. The run was refused with
  `no_trusted_escrow`.
- **Cause:** An approval listed the escrows of the stored decision, and the driver compared approvals of different ages.
- **Fix:** An approval lists the escrows that the next permit would accept. Before it refuses, the driver asks every approver
  again. Permits are decided as before.
- **Cost:** One more evaluation for each request after a policy change; not measured.
- **Test:** `tests/simulation/alliance/test_retries.py::test_run_uses_the_escrow_that_its_owners_trust_after_a_review`
- **Failed attempts:** None.

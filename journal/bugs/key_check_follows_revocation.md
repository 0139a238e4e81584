# A paused escrow node sent a key check's outcome or a bucket count after an acknowledged revocation

- **Found by:** a model-run review of the manual against the promises.
- **Symptom:** The node sent its request when it resumed. The owner refused it, but had read one bit about other owners' rows, or the run's size within a factor of two.
- **Cause:** A fence at the owners closes a permit without the holder, and stopped only what the owners send.
- **Fix:** Each such request is encrypted with a single-use key from the owner's node, which a fence deletes. The late request is still sent, so an owner can see that it exists. An owner that keeps the key against the protocol can read it. No protocol avoids both that trust and a wait for the paused sender, since any last message can be delayed.
- **Cost:** One more round trip and ledger sync for each request after a key check, and for each request for buckets. Speed not measured. A revocation waits if the holder and the node that has a key are both unreachable. Two new peer messages and a new kind of ledger record.
- **Test:** the scenarios `revoke_before_request_arrives` and `revoke_before_request_key`, and four mutations, in `tests/simulation/alliance/test_promises.py`
- **Failed attempts:** None built. Waiting for the escrow would let one paused node block the revocation of most joins. Without key checks, owners would release whole tables, and stages need their bucket counts.

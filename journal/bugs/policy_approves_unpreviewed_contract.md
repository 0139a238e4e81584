# A policy approved a contract that its preview had missed

- **Found by:** a model-run review of `expected_effects`.
- **Symptom:** A contract became pending after the last check of a preview, and before the policy's write. The new rule approved it, although the officer had confirmed a list without it.
- **Cause:** The check and the write are two steps, and a pending contract is evaluated again under whichever policy is current.
- **Fix:** The policy version stores which pending contracts its check approved. Under that version, no rule approves another contract that has an open review.
- **Cost:** 21 bytes per approved contract in the version's record. The missed contract waits for an officer or the next policy. A node of release 0.6.0 still approves it.
- **Test:** `tests/simulation/alliance/test_previewed_policies.py`
- **Rejected:** Refusing the policy: no guard can name a review whose key is unknown. A `reject` rule or a stricter limit still applies to a missed contract, since keeping it would fail open.

# A rollback restored no revocation if its witnesses had a revoked or lost key

- **Found by:** a model-run test of the fixes to the operator's tools.
- **Symptom:** Node 0 was stolen, and the others returned from disk snapshots. After `revoke-node 0`, a revoked table was released.
- **Cause:** `ask_member` skipped a witness that did not verify, and read the lists of revocations only at a member that had been held.
  The peer counted as answered, so new witnesses displaced its lists.
- **Fix:** A witness whose record is missing and whose signature does not verify makes the member read that peer's lists. The peer counts as
  answered only after that. Such a witness still starts no hold.
- **Cost:** One more request to such a peer. A thief who has the storage key and a colluding member can now also make a member that was never held
  revoke scopes at a cold start, which officers must reinstate.
- **Still open:** Without a hold, only the listed scopes return. A contract's revocation, a policy version or a revoked token stays lost if
  every witness of it has a revoked key. `test_witness_with_revoked_key_protects_revocation_of_contract` is expected to fail.
- **Test:** `tests/simulation/membership/test_unverified_witnesses.py`
- **Rejected options:** A mutation shows the first failure. The others were not built.

  | Option | Why not |
  |---|---|
  | Accept a revoked key | The thief can start a hold, which voids every contract |
  | Start a hold if a list names a missing revocation | The thief also has the storage key |
  | Count the peer as unanswered | One forged witness, stored before the revocation, blocks all flows to that peer for good |
  | Accept a key that the ledger had not revoked before the cold start | Covers the reported steps, but lets the thief start one hold |
  | Have a second node sign a witness of each change | Doubles the routine witnesses, and fails if both nodes are revoked. It is the likeliest next step |

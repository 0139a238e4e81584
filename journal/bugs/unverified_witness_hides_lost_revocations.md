# A rollback restored no revocation if its witnesses had a revoked or lost key

- **Found by:** a model-run test of the fixes to the operator's tools.
- **Symptom:** Node 0 was stolen, and the others returned from disk snapshots. After `revoke-node 0`, a revoked table was released.
- **Cause:** `ask_member` skipped a witness that did not verify, and read the lists of revocations only at a member that had been held.
  The peer counted as answered, so new witnesses displaced its lists.
- **First fix:** A witness whose record is missing and whose signature does not verify makes the member read that peer's lists. The peer counts as
  answered only after that. It started no hold, so a contract's revocation, a policy version or a revoked token stayed lost.
- **Fix:** Such a witness starts a hold if a node of the member has created it: its signature is of a revoked key, or its nonce ends with a MAC under the
  storage key. The MAC covers lost keys, fits the format of 0.6.0, and keeps a peer from forging a witness. A thief may have stored forged ones before the
  revocation, so each key starts at most one hold, and the times in its witnesses do not advance the epoch.
- **Cost:** One more request to such a peer. A thief who has the storage key and a colluding member can now also make a member that was never held
  revoke scopes at a cold start, which officers must reinstate. A thief can cause one needless hold, which a test used to forbid. With a colluding
  member, whom the hold names, it can cause more until that member is removed. A witness keeps its size.
- **Third fix:** A witness that 0.6.0 created with a key that no member's document lists any more equals a peer's forgery, and started no hold. But that release can only have
  run on a ledger that has not finalized the upgrade, and the rollback returns to such a ledger. So until `finalize`, any unverified witness with a missing record starts a hold, counted by its keeper
  instead of its key. Meanwhile a dishonest member can cause needless holds, which name it. [A keeper that first answers after `finalize`](../limits/data-of-earlier-releases.md) starts none.
  Only the simulator has shown this trigger. On real nodes, three rotations under 0.6.0 and two cold starts after the upgrade started no needless hold.
- **Test:** `tests/simulation/membership/test_unverified_witnesses.py`. On real nodes, a rollback past a contract's revocation, followed by `revoke-node` of
  its signer, started no hold before the fix and one after it.
- **Rejected options:** None was built.

  | Option | Why not |
  |---|---|
  | Accept a revoked key without a limit | One forged witness with a high epoch starts a hold at every cold start |
  | Start a hold if a list names a missing revocation | The thief also has the storage key |
  | Count the peer as unanswered | One forged witness, stored before the revocation, blocks all flows to that peer for good |
  | Accept a key that the ledger had not revoked before the cold start | Misses a keeper that first answers after a second cold start |
  | Have a second node sign a witness of each change | Doubles the routine witnesses, and fails if both nodes are revoked. |

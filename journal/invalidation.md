# One routine for invalidation

This entry was written after the change, from its code. The rejected options were not built.

## Problem

A revocation, a roster removal and a purge each recorded a change, found the open permits that it covered, and closed them. The three copies had
drifted apart. A purge published no witness, so a rollback to before it could go unnoticed. A removal did not wait for the attempts that a restored
ledger had forgotten. By their file names, 111 of the 593 bugs fixed up to 0.5.0 concern revocations, purges, rosters or restores.

## Decision

A `Dependency` is a kind, a name and a generation. `invalidate_dependency` takes the dependencies that end and the records that say so:

1. It stores the records with the ledger's `revoke`, which returns the open permits. Either a permit's guard sees the records, or this call sees the permit.
2. It closes the dependent permits, waits for forgotten attempts, and publishes a witness.
3. It appends the closures and the caller's acknowledgment in one write.

| Question | Option | Outcome |
|---|---|---|
| Where a permit's dependencies come from | One list in its record | Records of earlier releases lack it, and a renewal adds a rule to an approval while its permit is open |
| | Its scopes, its pin and its contract | Chosen. An unknown pin or contract counts as dependent, since stopping an attempt only restarts it |
| Generations | Only the named one | An earlier generation's revocation may still be unacknowledged |
| | It and all earlier ones | Chosen |
| Deleting derived data | A step of this routine | The acknowledgment would wait for every escrow that stores something |
| | Reconciliation afterwards | Chosen. Stored objects list the same `Dependency` values, and are already unusable. See [the object store](object-store.md) |
| Holds | A dependency | A restored ledger does not know its permits, so there is none to select. `OlderAttempts` fences them by epoch, and step 2 waits for it |

The change (`cabc2326`) added 341 lines and removed 268, tests included, so it saved no code. Its gain is that both omissions above are fixed, and that a new kind of
change cannot repeat them. No speed was measured.

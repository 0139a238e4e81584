# Member documents that diverge after a restore

## Problem

The root signs whatever `identity.json` holds. From a backup, it signs versions that lack later keys and revocations, and it uses
version numbers again. A key's id is only its version and index, and peers refuse certificates below the lowest active version that they know.
Two model-run tests showed [a leak and a permanent refusal](bugs/restored_identity_drops_later_keys.md).

## Options

Only the chosen one was built.

| Option | Result |
|---|---|
| Compare documents of equal version | Misses a stale document with a higher version, which three `replace-node --node` produce |
| A hash of the predecessor in each document | Changes a signed format that 0.6.0 must read, and peers skip versions |
| Ask peers before creating keys | They refuse the restored node's certificate, so it needs new keys first |
| Compare key lists, and merge | Needs no new format. Alone, it needs one repetition per lost rotation until a certificate passes, and each reuses key ids |
| The same, with a jump of the version after a restore (chosen) | One `rotate-keys` recovered from two lost rotations |

## Design

- `is_successor`: a later document keeps every key of the earlier one, with its end and revocation, except the oldest beyond 200.
  Peers, the member's own ledger, `roster add` and `resize` refuse any other.
- Before each announcement, a member asks the peer for its own document. If that has diverged, the key status
  lists it, and the peer counts as unanswered, since its witnesses may have unknown keys.
- `rotate-keys` and `revoke-node` merge the key lists, and rotate again. Of two keys with one id, the earlier one verifies.
- The version jumps to the minutes since 1970 if a node is recovering, a hold is later than the latest key, or no peer has confirmed the
  last version. A fixed step would collide after two restores from one backup.
- An undetected rollback shows none of those signs at first, so a [repeated command](bugs/repeated_revocation_never_skips_versions.md) checks again after its wait.

A peer on 0.6.0 still adopts any higher version, so the comparison comes first. At first only a held member compared, which
[missed undetected rollbacks](bugs/previous_release_adopts_diverged_document.md).

# What a later release cannot add to an earlier one

## A storage key from before 0.5.0

The key is 32 random bytes, and every value is a valid key. Such a directory has no checksum of it, and without a stored result nothing that derives from it.
So a directory with a changed key equals, byte for byte, an intact one whose member drew that key. A check that refuses the first refuses every such directory,
and with it the backup before the upgrade and the restore of every old backup. The copy has the key that its source has, and no file in it needs that key.
The node's first start adds the checksum, and the upgrade's steps end with a new backup.

Test: `tests/unit/node/test_backup.py::test_backup_of_a_corrupt_secret_fails`

## A peer on 0.6.0 and a diverged document

After an undetected rollback, a rotation creates a document that lacks the lost revocations of keys. Release 0.6.0 adopts any document with a higher version that the member's root has signed,
from whichever member it asks. An upgraded member [compares before it announces](../bugs/previous_release_adopts_diverged_document.md), and could also withhold the document from that peer.
But a third member that never saw the lost version accepts the document rightly, and on 0.6.0 hands it to anyone. Only withholding every new document until all members have answered would prevent that,
and then one unreachable member would block the revocation of a stolen node's key. That was not built. An upgraded peer refuses the document, and the merged one restores the revocations.

Test: `tests/simulation/membership/test_unverified_witnesses.py::test_peer_cannot_fetch_a_diverged_document`

## A witness of 0.6.0 after `finalize`

Such a witness has no MAC, so with a lost key it has nothing that its keeper could not have made up. It [starts a hold](../bugs/unverified_witness_hides_lost_revocations.md) until the member finalizes its upgrade.
If all its keepers first answer after that, it only restores the listed scopes. Accepting it for good would let any member stop any other at each cold start, in every later release.

Test: `tests/simulation/membership/test_unverified_witnesses.py::test_witness_with_lost_key_restores_revocations`

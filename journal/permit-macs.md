# MACs in place of quadratic signature checks

Release 0.4.0 [removed them](removed-mechanisms.md).

## Problem

Each of 25 owners verified 25 permits: 625 checks and 83 ms of CPU per analysis
([control-plane.md](control-plane.md)). A faster library or batch verification would keep the square.
Trusting the escrow's check alone would let an escrow invent a permit.

## Design

Any two members can derive a secret from their Ed25519 keys, by X25519. An issuer signs its permit as
before, and adds one keyed BLAKE2b tag for each owner, over its own name, the permit and the signature.
The escrow verifies every signature and passes each owner its tags. An owner accepts a valid tag, and
verifies the signature if the tag is missing or wrong.

| Operation | Time |
|---|--:|
| Verify a permit by signature | 87 µs |
| Verify it by tag | 3.2 µs |
| Create 25 tags | 43 µs |

A gateway no longer verifies delivery permits: the connection authenticates their issuer, and the
escrow verifies them before it releases.

## Why it is as safe

Only the issuer and the owner can compute a tag, so no release happens without each approver's permit.
The simulator's dishonest requester sends tags of its own, and `tag_not_verified` is caught.

A tag convinces no third party. The owner still stores every signed permit, and `audit verify` checks
the signatures offline. An approver that sends a valid tag with a bad signature is stopped by the
escrow. An owner always verifies the signature of the escrow's own member, which nobody else has
checked. What remains is an approver and a trusted escrow acting together: that approver has then
consented, but the owner's export fails verification at that release and names the approver. Before,
the owner would have refused the release.

# Message tags and the source layout

## Problem

In 0.5.0, `engine` held the fork server, codecs, scans, jobs and stored objects in 80 flat modules, and `model` held signed documents
beside Parquet checks. A reader could not tell from a path which role ran a module. Several names were private vocabulary, and
`Template` meant both a fork server and a policy's template.

Nothing could be renamed safely: a request's class name was its method name, and a document's class name its signature domain.

## Tags

| Option | Verdict |
|---|---|
| msgspec's `tag=` | Adds a `type` field to the encoding, which would change the digests of stored contracts. Used only for stream requests, which already had that field |
| One table from classes to tags | Has to import every layer |
| A class variable `tag` | Chosen. The values are the old class names, so stored signatures verify |

A class variable is inherited. The first commit left `ProposeAttempt` with the tag of its base class, and no node could start. The test
now requires each subclass to declare a tag of its own.

## Layout

[The architecture](../docs/architecture.md#source-layout) has the result. These choices were not obvious:

- `escrow` is above `owner`, not beside it, because escrow nodes send steps and cells to each other with the owner's outgoing streams.
- `engine` remains as a small package above both, since the fork server must import every role's worker code. Its interface is in `workers`.
- The Parquet and Arrow checks are in `columnar`, and not with `client/loading`, because table and compute workers use them too.
- `hold`, `holdings` and `witness` keep their names, which the manual shows.

A script rewrote the imports. Module names in strings escaped it: worker calls, lazy exports and the simulator's mutations. The tests
found all but the lazy export of `Conditions`, which now has a test.

## Receipts for expired results

Results and saved steps now share one reporter of deletions. The alternative was to sign a receipt only when a later revocation asks,
which costs nothing per run. It failed its test, because a revocation lists only unexpired approvals. Listing expired ones too would make
the revocation of a purpose read its whole history. The chosen design costs one call and one small record per approver, at expiry.

# One list of an approval's dependencies

A standing contract's run depends on its parent, and an attaching contract on its origins. Six readers each decided whether to follow these links, and
model-run tests found a disagreement in each: an endless renewal, results that were never deleted, a refusal that was not final, and false states and previews.

## From a contract to its dependencies

| Option | Outcome |
|---|---|
| Copy the origins' scopes into the attaching contract's decision, as a child copies its parent's | Not built. The copy is stale once the origin is renewed, which is what caused the child's bugs. It also misses an origin's refusal by a policy |
| Follow the links at each use (`list_approval_dependencies`) | Chosen. It needs no format change, and holds for stored approvals. It decodes only a contract's `parent` and `attachments` |

## From an origin to the contracts that attach it

Only previews, reports and hints need this direction. An escrow already deletes a result by each of its origins.

| Option | Outcome |
|---|---|
| Decode every unexpired contract | Not built. The revocation of one contract would read all approvals |
| An index in memory | Not built. Each start would scan, and a lagging replica would answer wrongly |
| Index records beside each approval and review | Chosen. The same records tell whether a purpose, table or rule is in use, without a scan |

Version 6 writes no index records. So a node adds the missing ones when it starts, and before it refuses an unknown name, until one such scan has
begun after `upgrade finalize`. During an upgrade, a preview can omit an attaching contract that an old node has approved since the last start of a new one.

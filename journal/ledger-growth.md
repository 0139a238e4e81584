# Records that never left the ledger

## Peers' lists of revocations

A keeper returns only the latest four lists of a member, but stored all. A ledger cannot delete a record.

| Option | Outcome |
|---|---|
| Send a list only when it has changed | The keeper would learn which witness follows a revocation. Rejected by reasoning |
| Overwrite four slots, by giving later lists a lower time | Two concurrent stores can choose one slot, and the list that was read before a revocation can win. That is the case for which there are four. Rejected by reasoning |
| One slot for each of the sender's nodes | Two lists of one node can have the same time, and times start again after a rollback. Rejected by reasoning |
| Only archive them | Ciphertext does not compress, so the bytes would move and stay |
| Replace older lists by empty records | Chosen. Replicas of any release converge on the record that precedes, and the latest four are as before |

## Witnesses in the archive

The witness and the emptied list still take a row each: at three witnesses a minute, 3 million rows a year. So they are archived. But a member reads its *last* witness
by a prefix without a digest, for which the archive loaded every file with a record of that kind, on the event loop. That would be nearly every file.
The index of used purposes, tables and rules, which a revocation reads before its record, already had this fault.

| Option | Outcome |
|---|---|
| Search the archive only if no row has the prefix | Wrong once a clock was set back, or an old disk brings rows back. Archiving would change an answer |
| Index only a segment's file with the last key | Still one file per week |
| The manifest lists the last key of each sequence | Chosen. It is exact and loads no file, and adds about 70 bytes per peer and used scope to a manifest |

`test_ledger_growth.py` fails if a simulated schedule reads an archived kind by any other prefix without a digest.

## Roster versions

Each version still stores all members' documents: 72 kB with 40 members. A rotation takes two versions, so 40 yearly rotations add 6 MB to a node, beside a ledger of gigabytes.
The 3.2 GiB of [24 simultaneous rotations](bugs/concurrent_key_rotations.md) are the writes of 120 nodes, or 27 MiB each, for 28 versions.

Storing only the changed documents was not built. Today any one record gives the whole roster, so a node that has missed versions refuses a revoked key as soon as it has the latest.
With differences, it would first need all those between, in a listener that cannot wait for them.

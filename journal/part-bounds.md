# Erasable part bounds

## Problem

Scans skip parts by the bounds in their `part/` records. For a part of one row, the bounds are the row, and a
[purge left them](bugs/purged_values_remain_in_ledger.md) in the records, SQLite's free pages, the redo log and the archive.

## New parts

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Store no bounds | Each scan process would compute them again for every part |
| A file beside the part | Needs its own replication, repair and verification |
| Erase the record at each purge | Needs a rewrite of `ledger.db` and of archive files per purge |
| A key from the block checksums, which are in memory | For a file of one block, that checksum is a prefix of the one in the ledger |
| **A key from the first and last 16 KiB of the file** | Chosen. Deleting the file erases the bounds, and a node reads 32 KiB per part and boot |

NULL counts and total text lengths stay readable. So does the file's checksum, which confirms a guess of a whole file.

## Parts of release 0.6.0

Replicas converge on the lowest (time, value) of a key. The redacted record has the next lower float as its time, so each replica
derives the same one by itself, and nodes of 0.6.0 adopt it. All parts are redacted at the upgrade, so a purge has nothing left to do,
and earlier purges are covered too. The price: scans compute the bounds of those parts themselves, as for parts of release 0.5.0.

- `secure_delete` would miss the pages that 0.6.0 has already freed, so the database is vacuumed once. `PRAGMA application_id` then follows the
  redo log's frame id. A checkpoint of 0.6.0 does not update it, so a rollback causes another vacuum at the next upgrade.
- The first design replaced an archive manifest through `replaced_keys`. An empty node would then pull the old manifest first, need a
  deleted file, and never finish its recovery. A manifest is therefore replaced under its own key, which release 0.6.0 follows too.
- That marker was not enough. A short rollback writes no checkpoint, and the peers' redacted record replaces the original in the replay,
  so the original stayed in its frame. Each start therefore also searches the redo log's intact frames.
- The `.corrupt` copies of a damaged redo log may be the only trace of lost records, so they are redacted in place rather than deleted. Their
  intact frames are encoded again, and every other block loses its digits. A search for the bounds' encoding would miss one that the damage has cut.

## Cost

Opening a generated ledger of 393 MiB took 4.7 to 5.1 s, and 7.4 to 8.4 s with the vacuum (three alternated runs on a busy machine).

A bank of three real nodes, with an archive that 0.6.0 had written after 20 instead of 1,000 versions, was upgraded, rolled back and upgraded again,
one node at a time and with appends at each step. After each upgrade, no file had a loaded value outside the parts.

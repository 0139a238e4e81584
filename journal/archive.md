# Archiving finished history

## Problem

A ledger grew by about 19 kB per analysis at each node, and an empty node needed 151 s to copy a month of
3,000 contracts a day ([long history](long-history.md)). No audit record may be lost, and idempotency
keys must stay binding for good.

## Options

Only the last one was built, so the others have no figures.

| Option | Assessment |
|---|---|
| Delete the records of expired contracts, and keep an export | Every guard and decision would need a proof that it no longer matters after the expiry, and a clock would decide that for good. Anti-entropy would need a watermark so that an old disk does not bring records back |
| Keep each key in SQLite, and move only the values | The rows and their indexes still grow, and an empty node still copies each row |
| One index of all segments in SQLite | One lookup for any number of segments, but an empty node inserts millions of rows before it votes |
| Immutable segments below the replica's index | Chosen. The set of records never changes, so the quorum rules need no new proof |

## Why it is as safe

A replica holds its rows, and the records of every segment whose manifest it holds. A manifest is an
ordinary record, so recovery and anti-entropy copy it.

- A replica deletes a row only if its own verified file has that record, or one that precedes it. The
  manifest comes before the deletion in its redo log. So its set of records never shrinks.
- A peer that pulls the log receives either the row or the manifest. It fetches no record that its archive
  has, so an old disk brings nothing back. That disk's own rows go at its next pass.
- A replica that needs an unreadable file fails the operation. It never reports the key as absent.
- Every node syncs a segment's files before the manifest is appended. Only the first node writes segments:
  all nodes are needed anyway, and two writers would store everything twice.
- A manifest's key is its digest. With a sequence number, two sides of a forced recovery could choose
  different segments for one key, and one segment would be lost.
- The last row of the log is never deleted, since the next boot would reuse its sequence number.

The schema version is now 4, so that an earlier release refuses a ledger whose archive it would overlook.

## Faults that the simulator found

- A data file that was lost on every node kept all of them from becoming active, because the start looked
  up the closure of each open record. Such a record now stays open, which is the safe direction.
- A pass starts when the oldest contract is due. In 15 of 400 schedules, a fault after that contract had
  moved left other rows behind until the next week. The oldest contract now moves last.

After both fixes, 400 schedules with 21,755 checked operations and 2,159 corrupted files had no violation.

Reading the callers found a third: the search for a short contract id lists by key prefix, and would have read
every file. A term is now the first 8 digits of a digest, which is also the shortest id.

## Measurements

`python -m bench.archive`: a member of 3 nodes with 100 contracts a day, copied from 14 real analyses. The
machine was a shared 32-core AMD EPYC at load 35 to 60, and the sizes ran one after the other. Figures are
the median and range of 15 approvals, 15 analyses and 3 starts.

| | 7 days | 30 days | 365 days |
|---|--:|--:|--:|
| Contracts | 700 | 3,000 | 36,500 |
| Approval, ms | 41 (21 to 74) | 34 (12 to 81) | 28 (14 to 43) |
| Analysis, ms | 183 (138 to 785) | 154 (122 to 774) | 139 (96 to 349) |
| Restart, s | 1.15 (1.07 to 1.30) | 1.29 (1.21 to 1.54) | 1.34 (1.25 to 1.50) |
| Empty disk until it votes, s | 2.4 (2.2 to 2.5) | 5.5 (5.4 to 5.7) | 8.8 (8.3 to 10.1) |
| SQLite pages in use, MB | 16 | 64 | 67 |
| Archive, MB | 0 | 0 | 36 |

The first pass moved 657,940 rows in 108 s. **A replacement takes longer with a year than with a week**: it
copies the 30 days that stay in SQLite, and looks each record up in the archive.

The year was archived at once, into one segment. A real year has about 48. With 48 indexes of 130,000 terms,
the lookup of an absent term took 0.12 ms, and an analysis has about ten new terms. A data file of 1,500
records takes 1.5 ms to read, verify and decode.

## Remaining gaps

- Indexes stay in memory, at about 90 bytes per contract, and segments are never merged.
- Witnesses, boot ids and administrative events stay in SQLite.
- Files are read on the event loop, so a page that touches 100 files occupies it for about 150 ms.

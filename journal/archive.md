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
machine was a shared 32-core AMD EPYC at load 25 to 60, and the sizes ran one after the other. Figures are
the median and range of 15 approvals, 15 analyses and 3 starts.

| | 7 days | 30 days | 365 days |
|---|--:|--:|--:|
| Contracts | 700 | 3,000 | 36,500 |
| Approval, ms | 55 (32 to 69) | 29 (17 to 41) | 29 (22 to 53) |
| Analysis, ms | 151 (118 to 401) | 107 (98 to 280) | 163 (115 to 319) |
| Restart until it votes, s | 1.14 (1.10 to 1.19) | 1.16 (1.04 to 1.22) | 1.39 (1.29 to 1.44) |
| Empty disk until it votes, s | 2.0 (2.0 to 2.2) | 5.3 (4.9 to 5.4) | 5.8 (5.4 to 6.4) |
| Empty disk until it is ready, s | 2.0 (2.0 to 2.2) | 5.4 (4.9 to 5.5) | 9.5 (8.6 to 10.3) |
| SQLite pages in use, MB | 16 | 65 | 68 |
| Archive, MB | 0 | 0 | 37 |

Two earlier runs, in other orders, timed starts only until readiness. Their medians:

| | 7 days | 30 days | 365 days |
|---|--:|--:|--:|
| Approval, ms | 41, 39 | 34, 23 | 28, 59 |
| Analysis, ms | 183, 169 | 154, 110 | 139, 151 |
| Restart until it is ready, s | 1.15, 1.32 | 1.29, 1.29 | 1.34, 1.42 |
| Empty disk until it is ready, s | 2.4, 2.3 | 5.5, 5.5 | 8.8, 10.1 |

Approvals and analyses differ only by noise. A restart took 0.1 to 0.25 s longer with a year than with a week in
every run. **A replacement votes as soon with a year as with a month, but not as with a week**: it copies the 30
days that stay in SQLite. It is ready once it has the archive's files too. The first pass moved about 658,000 rows
in 108 to 120 s.

The year was archived at once, into one segment. A real year has about 48. With 48 indexes of 130,000 terms,
the lookup of an absent term took 0.12 ms, and an analysis has about ten new terms. A data file of 1,500
records takes 1.5 ms to read, verify and decode.

## Remaining gaps

- Indexes stay in memory, at about 90 bytes per contract, and segments are never merged.
- Witnesses, boot ids and administrative events stay in SQLite.
- Files are read on the event loop, so a page that touches 100 files occupies it for about 150 ms.

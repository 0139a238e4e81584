# The key index of a large ledger

Figures are CPU times on a shared 32-core virtual machine at load averages of 20 to 130. Only runs that
were simultaneous are comparable, and each comparison below was, unless it says otherwise.

## Problem

With 100,000 stored contracts, one owner approved 1.74 times more slowly, in one run on a contended host.
The target is 1.2. CPU time per approval on the owner's five nodes, in one run, confirmed a smaller rise:

| Approvals stored before | Load average | All threads, ms | Event loops | Checkpoint and sync threads |
|--:|--:|--:|--:|--:|
| 0 | 27 | 4.91 | 3.27 | 1.64 |
| 10,000 | 24 | 5.71 | 3.34 | 2.37 |
| 40,000 | 27 | 6.00 | 3.40 | 2.60 |
| 100,000 | 105 | 6.68 | 3.88 | 2.80 |

The rise is in the checkpoints, and most of it comes within 40,000 contracts. An approval's four keys
(`contract/<id>`, `coverage/<id>/0` and so on) and its subject each dirtied a page of their own.

## Options

`python -m bench.alternatives.ledger_indexes` times only SQLite, on one replica.

| µs per approval, three runs | First 10,000 | After 100,000 |
|---|---|---|
| Key order (schema 2) | 163, 155, 157 | 287, 307, 302 |
| Digest order (kept) | 90, 86, 88 | 144, 156, 153 |
| 32-bit digests only | 51, 53, 50 | 81, 71, 73 |
| No index in random order | 38, 40, 36 | 42, 36, 39 |

The last two rows are bounds, and cannot serve the ledger. A 32-bit index has no subjects and no order
within a contract, so a contract with 10,000 runs would make each of its lookups read 10,000 rows.

| Other option | Assessment |
|---|---|
| Sorted runs that are merged, as in an LSM tree | Not built, although [redo-log.md](redo-log.md) proposed it. Most lookups are for absent keys, and would probe every run |
| Deferring the index for tens of thousands of keys | Not built. Keys of 90 bytes would still share few pages, and the deferred ones cost memory and a scan at each start |
| Four bytes of the digest and the rest of the key, with a trigger for uniqueness | Built as a prototype. 7% less than the kept index in one run, with two more mechanisms |
| Pages of 8 KiB | Within the spread of 4 KiB |
| Checkpoints of 4 MiB | 7 to 26% less for whole analyses, in four runs, but four times the rows in memory |

**Kept.** The unique index holds a *locator*: the key's first 64-digit digest as 32 bytes, then the rest
of the key. All keys of a contract or attempt are adjacent. The other indexes no longer repeat the key,
and pages are 4 KiB. A new index by the key's first component and time replaces the search of the key
index for rare kinds of audit record. The price is that `read_last` finds a key with a digest only under
a prefix that includes the digest. Every caller's prefix already did.

## Result

One owner with 100,000 to 120,000 stored contracts and a new one ran at the same time, 10,000 approvals
each, three times, with the [digest filter](ledger-cpu.md).

| | New | Stored | Ratio |
|---|---|---|---|
| CPU ms per approval | 3.92, 3.90, 3.71 | 4.52, 4.49, 4.45 | 1.15, 1.15, 1.20 |
| Of that, checkpoint and sync threads | 0.82, 0.83, 0.81 | 1.29, 1.29, 1.31 | |
| Approvals a second | 717, 704, 737 | 699, 688, 686 | 1.03, 1.02, 1.07 |

Only two processes sent proposals, which probably limited the rate, so trust the CPU ratio. Against the old
index, on the first 12,000 to 15,000 approvals, checkpoint and sync threads took 0.66, 0.84 and 0.94 ms
instead of 1.46, 1.86 and 2.07; that run also synced inline more often.

**The 2.5 ms that 2,000 approvals a second allow are still missed.** In the event loops, the ledger has 47%
of the time, the transport 28% and the approval itself 24%. No function of the ledger has over 6%.

An approval still dirties two random pages. Records whose subject is their own digest could leave the
subject index, which saved a third of the prototype's time. But a permit dirties that page anyway, so only
approvals that never run would gain.

## Migration

Schema 3 copies the table in one transaction, since SQLite cannot drop a `UNIQUE` column constraint. A
ledger of 484 MiB (300,000 records) took 8.7 s, and its file grew to 850 MiB; later records reuse the freed
pages. With a limit on the file size the start failed, and the next start migrated all records. A
migrated ledger keeps its 2 KiB pages. Sequence numbers and the redo log's format are unchanged.

**A trap.** With `subject = ?` in the query, SQLite substituted the constant into the index's expression and
then scanned the whole index. `test_queries_use_indexes` caught it.

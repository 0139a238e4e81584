# Tables and replicated blobs

## The problem

An owner must pin a snapshot that is no older than any acknowledged load, twice per analysis, and any of
its nodes must be able to scan it. An escrow must store every result on a majority. Nodes crash, return
with old or empty disks, and corrupt files. Only the codecs below were compared by measurement; the other
alternatives were rejected by argument.

## One version sequence for the whole catalog

A sequence per table would let loads of different tables proceed independently, but listing would need a
read per table and an index of tables. Loads are rare and listing is on every analysis's path, so one
sequence names all snapshots: listing is one majority read, and its decoding is cached by version. A
version holds only snapshot ids, which keeps that read small; manifests are separate, immutable records.

Idempotency has a trap. A node can crash after its version is decided and before it records the load's
key, and the retry can arrive many versions later. Hence every proposer stores the event of version n
before it proposes n + 1. The same record is the audit entry. A simulated test sends each of six loads
twice to random nodes while nodes restart, and finds every row and event once.

## Blobs

A blob of up to 1 MiB travels inside the request, concurrently with the local sync and the ledger record:
one round trip. For a larger one the request carries only the checksum, and the peer runs its ordinary
repair against the sender. Replication, catch-up and repair are therefore one piece of code.

Putting small results in the ledger would save the file syncs, but ledger records are never deleted and
results must be.

Hashing before every scan would cost a pass over the table per analysis, and never rehashing misses later
corruption. A verification is reused while inode, size and times are unchanged, for at most 15 minutes.
File times have the resolution of a kernel tick, so a write just after the check could go unnoticed; the
modification time is set to zero first, which any write changes. That now applies only to results, whose
encryption detects damage. A part is [verified whenever it is read](verified-reads.md).

A part without any good copy used to be retried until the contract expired. A run is now refused once
every node has answered that its copy is missing or corrupt. A silent node or any other storage error is
no such answer, since that node may hold the last copy.

## Part format

1,048,576 rows of six columns (`ROWS_SQL` in bench/loading.py), DuckDB 2.0.1, one thread, CPU time. A scan
hashes every column; three runs.

| Codec | Size, MB | Write, ms | Scan, ms |
|---|---|---|---|
| None | 58.9 | 419 | 68, 64, 65 |
| Snappy | 30.5 | 396 | 98, 98, 113 |
| LZ4 (`lz4_raw`) | 30.1 | 648 | 83, 81, 85 |
| Zstandard | 18.8 | 612 | 145, 148, 141 |

The first version used Snappy, on the guess that LZ4 would be no different. LZ4 scans about 15% faster at
the same size, and a part is written once and scanned thousands of times. No compression is faster still,
but doubles the page cache and disk that five copies need. Part and row group sizes were not tuned. A small
Parquet file is stored as it came, whatever its codec. [Parquet's version 2 encodings](scan-cpu.md) later halved
the time to scan a part.

## Compaction

A background merge would create a new snapshot id without new data, and so invalidate saved intermediates.
An append changes the id anyway, so merging happens there. Merging all small parts each time rewrites the
same rows quadratically. Instead, at least eight trailing parts are merged, and only if the first is no
larger than the rest together. In the unit test, 20,000 appends of 100 rows never leave more than 20 parts,
and rewrite each row at most 8 times on average.

## Retention

Marking from all retained manifests means reading a month of them. It is enough to read two versions: a
retained snapshot holds parts that were current 31 days ago, or that were uploaded at most two days before.

With clocks alone, a node whose clock jumps forward could delete an uploaded part just as a load adds it,
which would destroy a current table. So a deletion takes a turn in the version sequence and records the
newest upload time that it collected; later loads refuse such parts. A wrong clock can then remove old
snapshots early, which refuses runs, but no current data. The price is that the parts of a failed load also
stay for 33 days.

## A part that changes after its verification

A [fault run](fault-testing.md) corrupted a part between its verification and its scan, a window that
includes the logging of the release. The run was refused as `execution_failed`. A directed test then
showed worse: in one of three positions the file still parsed, and a wrong result was delivered. Merging
small parts had the same window, and would have given the damage a valid checksum.

| Option | Verdict |
|---|---|
| Hash each part again after the scan | Reads every column of every part for each stream |
| Require the zero modification time that verification sets | A concurrent, failing verification sets it too |
| **Pass the verified fingerprint to the reader** | Chosen. It compares before the first read, and again before it reports success or a failure of the data |

The cost was a few `stat` calls per part. A media error changes no fingerprint, so it could still go
unnoticed for 15 minutes. [Verified reads](verified-reads.md) have replaced this mechanism.

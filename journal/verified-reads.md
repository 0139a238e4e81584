# Verifying every byte that a scan decodes

## Problem

A node hashed a part before use only if the file had changed or its last hash was 15 minutes old, and a
scan compared the file's inode, size and times before and after. Corruption that changes none of these
gave a wrong result in a [fault test](fault-testing.md). A shorter interval cannot close that window: the
page cache may drop a hashed page, and the scan then reads the disk again.

## Options

Only the last was built. The others were rejected by argument.

| Option | Verdict |
|---|---|
| Hash the file before or after each scan | Not the bytes that were decoded, and it reads every column |
| Copy a part to a `memfd`, hash it, and scan the copy | Reads every column. One statement over many parts needs them all in memory |
| Read with Arrow from a verified buffer | A second Parquet decoder, whose types differ from DuckDB's |
| Parquet's page checksums or encryption | Stored parts have neither, and page checksums do not cover the footer |
| fs-verity, or a checksumming file system | Not on every operator's machine |
| **A file system for DuckDB that verifies blocks** | Chosen. It needs `fsspec` |

The pass that checks a file against its BLAKE3 checksum also hashes each 256 KiB block, from the same
buffer. The node keeps these hashes in memory, 64 KB per GB, and a scan carries those of its parts. They
describe the content, so they never expire, and no stored format changed. The reader hashes the buffer that
it hands to DuckDB. A sender's DuckDB may open no other file, so no code path can skip the check. Merges,
row counts, footers, bounds and the column cache all read this way.

Computing the block hashes in the sender would have been simpler, but a sender exits after two idle
minutes, and would then read whole parts again for one column. The block size was not tuned. Smaller blocks
read less beyond a column chunk, but each hash is a handoff of the GIL.

A mismatch or a read error fails the stream retryably. The node then hashes the scan's parts again, and
replaces a damaged one from a peer. It no longer calls `stat` for each part of each scan, or rehashes a
table every 15 minutes. Fingerprints remain inside the blob store, where they only start a repair early.

## Cost

CPU time in ms of an uncached scan of 8 parts of 1,048,576 transactions, in one process. Each figure is the
median of one run's repeats; the runs alternated, at a load average of 40 to 50.

| Scan | Read | Before | After |
|---|---|---|---|
| Five columns, encoded as segments | 147 MB | 653, 731, 720 | 861, 680, 889 |
| The same on four threads at once | 587 MB | 3,123, 3,157, 3,521 | 3,603, 3,568, 3,987 |
| `sum` of one column | 50 MB | 52, 48, 61 | 78, 66, 67 |

That is about 13% of a scan that sends its rows, and a third of the cheapest one. BLAKE3 alone ran at
7.8 GB/s on a block. Cached columns cost nothing more.

## Two faults found on the way

- **NaN.** PyArrow and Polars leave NaN out of a column's bounds, and a small Parquet file is stored as it
  came. For the values 1, NaN and 2, DuckDB answered `x > 5` with no row and `x < 5` with all three, while
  the column cache was right. Parts are now read with `can_have_nan`.
- **The footer cache was never on.** `SET parquet_metadata_cache` applies to one connection, and scans run
  on others. Counting the file system's reads showed it. With it, a scan of 10,000 rows takes 4 to 5 ms
  instead of 5 to 6, although it now also verifies.

## What is not covered

A new part's checksum is computed from its file, just after the upload or merge wrote it. The escrow's
staging and spill files have no checksum once they are written.

# Data streams and their CPU cost

A 25-bank analysis pulls 25 to 50 streams. They must cost little CPU beyond the scan that pooled
DuckDB also does, and a revocation must be able to stop any of them at once.

All figures come from `python -m bench.engine` or microbenchmarks, on a 32-core virtual machine that
other work kept at a load average of 10 to 120. Each is one run unless a range is given. CPU times
repeated within about 20%; wall times varied by a factor of two.

## Who holds the socket

TLS state lives in one process, so a pooled connection belongs to one worker. The first plan was to
ask that worker to abort, and to kill it after a timeout. A sender carries other attempts' streams,
so under load a timeout would have failed innocent runs, and a paused worker would have delayed the
revocation by that timeout.

Instead the node opens or accepts every socket, passes it to a worker and keeps a descriptor. To
abort, it calls `connect` with `AF_UNSPEC`, which makes the kernel send RST and purge both queues for
every holder. That takes one system call and no cooperation. The audited byte count comes from
shared memory that the worker updates before each write. A test pauses the sender, aborts, resumes
it, and checks that the peer gets no more than its own receive buffer held.

Rereading the code found one hole. A receiver could send its confirmation early, and the owner would close the
release with bytes still in its socket buffer. The trailer now carries a nonce that the confirmation
must repeat.

Receivers hash and store bytes and never parse Arrow. Each batch is a self-contained IPC stream,
which the sandboxed compute worker decodes and checks against the fragment's columns. Arrow's own
buffer compression is refused, because its declared size is unbounded. Whole segments are compressed
with zstd instead, under a size limit.

## Roofline

| Step | Measured alone | For a stream of 100,000 rows, 3.2 MB |
|---|---|---|
| Parquet scan and sum, one thread | 5.6 to 6.9 ms | 6 ms |
| AES-GCM in OpenSSL 3.0, 16 KB records, both ends | 2.3 GB/s | 2.8 ms |
| BLAKE3, both ends | 0.16 ns/B | 1.0 ms |
| Staging in the page cache, mapping it, freeing it | 0.4 ns/B | 1.3 ms |
| Parse, bind and plan, with warm CPU caches | 1.1 ms | 1.1 ms |

That is about 12 ms, without the kernel's TCP copies. Sender and receiver together use 25 to 26 ms,
down from 46 ms. The rest of the gap is TCP, OpenSSL's memory buffers, Python's calls for each TLS
record, and cold CPU caches: each of 25 senders runs once per analysis, and a statement that takes
1.9 ms in a loop takes several times that there.

## What each change gained

Sender CPU per analysis of 25 owners. Each row was measured directly before and after its change.

| Change | Rows per owner | Before | After |
|---|---|---|---|
| malloc keeps 32 MiB mapped (1,159 page faults per scan became 0) | 100,000 | 950 ms | 721 ms |
| No DuckDB threads in a sender: one thread for each stream | 100,000 | 721 ms | 583 ms |
| Submit the statement directly; `sql()` parsed three times and bound twice | 1,000 | 302 ms | 227 ms |
| Keep connections with their `source` view | 1,000 | 227 ms | 197 ms |
| One thread handoff and one write for a small stream; no copy when encoding | 1,000 | 197 ms | 180 ms |

The fixed cost was the surprise: 12 ms per stream for 1,000 rows, twice the scan of 100,000 rows.
Arrow format 1.5 sends `DECIMAL(12,2)` in 8 bytes instead of 16, which [saves 19%](ablations.md) of the analysis's time.

The whole analysis (a self-join, 80 MB staged) now takes 1,360 to 1,405 ms of CPU beside 810 to 895
ms for pooled DuckDB. The first version took 1,958 ms beside 786 ms.

## After the column cache

[The column cache](column-cache.md) removed DuckDB from most small streams. What remained was flat:
outside the event loop, no Python function had more than 5% of the sender's samples.

| Change | Measure | Before | After |
|---|---|---|---|
| The sender pushes requests instead of being asked for each; cached decoders; one buffer for a small segment; no exception after a complete stream | Sender CPU per small stream, three alternated runs | 1.70, 1.60, 1.46 ms | 1.14, 1.18, 1.32 ms |
| The same | Both node processes | 0.44, 0.39, 0.40 ms | 0.29, 0.31, 0.38 ms |
| One receiver per large stream, instead of one per four | Staging three streams of 2.1 million rows | 472 to 515 ms | 136 to 156 ms |
| Narrow integers, and dictionaries for short strings | Sender plus receiver CPU per row, on loopback | 117 to 119 ns | 101 to 106 ns |
| The same | Encoding with zstd, per row | 114 ns, 15.3 bytes | 87 ns, 12.4 bytes |

The small changes are also [timed one by one](ablations.md). Small analyses now cost senders 28 to 33 ms and receivers
9 to 11 ms, and the engine and table code has about 3% of the node processes' samples. Three wakeups of
the sender per stream remain: the request, the order to send once the release is logged, and the
confirmation.

The receivers were the wrong guess for large joins. Their share of the CPU looked modest, but three
processes received all large streams, so they set the staging time while most cores were idle.

Narrowing gains little on loopback, since the escrow spends part of the gain on widening. It is kept for
links: zstd takes 20 to 30 ns for a 64-bit integer and 5 ns for the same value in 32 bits. The receiver
accepts a narrowed column only within limits on rows and dictionary bytes, which bound its expanded size.

On an idle 32-core machine, commit `5792a2b` ran alternately with and without the column cache, narrowing
and a receiver per stream, three times each:

```sh
python -m bench t4 --banks 25 --nodes-per-bank 3 --gigabytes 3 --repeats 6 --seed 1
```

| | Without | With |
|---|---|---|
| Staging, from the third join on | 0.56 to 0.84 s | 0.26 to 0.34 s |
| Staging in the first two joins, before the parts are cached | 0.60 to 1.41 s | 0.52 to 1.07 s |
| The whole analysis, median of each run | 1.72, 1.68, 1.76 s | 1.57, 1.67, 1.65 s |

Pooled DuckDB took 0.45 s. The analysis gained far less than the staging, because the job lost about
0.25 s on widening the columns: each Arrow call released the GIL. Since the job loads groups of segments,
narrow integers cost it 0.05 to 0.1 s at 5 GB, which is within the noise and about what they save in
staging. Narrowing stays on for every stream, so that local tests cover the path that links use. In one
of the six alliances seven joins had eight stagings; the cause was not investigated.

With cached, narrowed columns a core moves about 390 MB of Arrow per second through both ends, up from
195 MB in the same test. Before narrowing, AES-GCM had 30% of that time, the kernel 31% and BLAKE3 14%.
Python's `ssl` module cannot select AES-128 for TLS 1.3.

## Cold workers and connections

An owner's first stream took 48 to 67 ms instead of 3. The sender's share is about 3,200 page faults
after the fork, spread over its settings (6 ms), the TLS contexts and handshake (9 ms), and the first
statement (16 ms). A new pair of warm nodes pays two round trips and, with a TLS context for each
member, 5.6 ms of CPU for TLS. The escrow therefore opens missing connections while it waits for the
permits, which also starts the owner's sender. That [saves 11%](ablations.md) at a 30 ms round trip. Session
resumption is off, because a resumed session has no verified chain.

## Staging: memory was the wrong guess

Small inputs were first staged in `memfd` files under a memory budget. Writing, mapping and freeing
cost 1.1 ns/B there, and 0.4 ns/B in an unlinked ext4 file, presumably because ext4 uses large
folios. Beside 40 processes calling `fdatasync`, a 2 MiB file took 0.95 ms (p99 1.4 ms) against 1.89
ms (p99 2.9 ms); at 16 KiB, memory was cheaper. Streams up to 256 KiB stay in memory, the others go
to unlinked files, and the budget is gone. Unless memory is short, a file that is closed within
seconds is not written back.

## Compression

With zstd level 1 forced on loopback, sender CPU rose from about 470 to 853 ms, compute from about
700 to 942 ms, and receivers fell from 165 to 80 ms. At 1 Gbit/s the 80 MB would take 640 ms
uncompressed, so streams between machines are compressed and streams within one are not. The choice
is by address, not by measured bandwidth. For the self-join's columns, zstd costs the sender 68 ns per
narrowed row and saves 12.6 of its 25 bytes, so it pays while one stream gets less than 185 MB/s. A large
job has 12 streams at once, which puts the limit near 18 Gbit/s if the owners have idle cores. A rule
based on measured throughput would also compress on an overloaded machine, where streams are slow for
lack of CPU. It was not built, and a single stream on a 10 Gbit/s link probably loses time.
[Byte planes](large-streams.md) have since improved the ratio.

## Saved steps

A join of 20 million rows, 973 MB when saved:

| Change | Before | After |
|---|---|---|
| Row ids from the scan. `row_number() OVER ()` made the whole pipeline single-threaded | save 6.5 to 8.7 s | 2.1 s |
| Decrypt from a mapping into a buffer that is not cleared under the GIL | reuse 1.0 to 1.3 s | 0.42 to 0.52 s |
| 2 prefetch threads instead of 8, which contended for the GIL | reuse 0.36 to 0.40 s | 0.19 to 0.22 s |
| Batches 4 times larger, alternated twice at load 60 to 70 (medians) | reuse 0.54 and 0.34 s | 0.26 and 0.17 s |

Each column of each batch is encrypted separately, so a reader pays only for its columns. Half of
the remaining CPU time is the query over the saved rows, which no storage format removes. Recomputing
took 1.6 s on loopback, so reuse is about 8 times faster here, and less when the join is cheap
beside the rest of the query.

## Large joins

A 5 GB join on a local alliance took 3.1 times as long as pooled DuckDB. The profile showed phases
with one busy core, compressing spill blocks: the job's memory limit came from an estimate of 3 bytes
per stored byte, and it spilled while the node had free memory. With 8 it took 1.57 times as long (3.4 s
against 2.2 s, medians of three). The load average was about 50, which also slowed pooled DuckDB: it
took 1.4 s on the quiet machine, so the ratio there may be higher.
Staging does not overlap with the join, because every input is verified first; it is about a third
of the time.

## Tried without gain

- A larger DuckDB streaming buffer: saving took 2.17 s with it and 2.24 s without.
- Disabling optimizers that a fragment does not need: 0.3 ms per statement. A first measurement
  showed 1.5 ms, which was noise.
- Prepared statements: 1.56 ms against 1.91 ms for a view, not worth a second cache.
- Raising DuckDB's allocator flush thresholds, to skip `madvise` at the end of a join: within noise.
- Huge pages for DuckDB's allocator: its build does not support them.
- Reading a Parquet file and building the call decoders in the template: a cold sender used 34, 39 and
  42 ms with it, and 38, 38 and 42 ms without.

Not built:

- Kernel TLS, which this kernel does not have.
- One request for all of an owner's fragments. Their release records already share one ledger write, and
  each needs its own byte count and abort.
- One scan that feeds all partitions. Each partition scans for itself, so that it can fail and be
  repeated alone. On equal cores, five partitions of 5 million rows took the time of one node and 41% more
  CPU. The [prototype](partitioned-joins.md) with a shared scan took 9 to 12% more, on a larger input.
  A scan for one of five or ten partitions costs 57 or 53 ns per table row, and a full scan 61, since
  decoding dominates. Arrow's own Parquet reader takes 58.

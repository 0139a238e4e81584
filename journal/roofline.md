# Roofline

What an analysis must cost with this protocol and these libraries. The counts are read from the code.
The unit costs come from the linked entries, many on a busy machine, so sums are estimates.
[targets.md](targets.md) compares them with the measurements.

## Round trips and syncs in series

A run that rules approve, with warm connections, catalogs and plans, and a result of one chunk. Owners
work in parallel, so the counts do not depend on their number.

| Step | Round trips between members | Synced writes |
|---|---|---|
| The gateway decides the run | 0 | 1 |
| The requester's member decides and pins | 0 | 1 |
| The driver calls the escrow | 1 | 0 |
| The other approvers [decide, pin and permit](delegated-approval.md) | 1 | 1 |
| Pulls, each after a release record | 1 | 1 |
| The escrow stores the result, while the other approvers permit the delivery | 1 | 1 |
| The driver commits the outcome, and then its member permits the delivery | 0 | 2 |
| The escrow logs the release and sends the chunk | 1 | 1 |
| **At least** | **5** | **8** |

It was 6 and 9 before approval and permit shared a call. Each synced write is also a round trip within a
member. With 30 ms between members, 3 ms within one, and two client calls of 30 ms, the floor is about
235 ms. The median on real machines is 450 to 460 ms, with scans, transfers and computation.

## CPU per analysis

The reference workload has 14 owners on average. Measured figures are means over three waves of 300 at `93be7fa`.

| Part | Unit cost | Floor | Scale 0.02 | Scale 0.1 |
|---|---|--:|--:|--:|
| [Ledger](redo-log.md) | Per owner: 4 ms for a bare loop that syncs, 6.5 ms batched, 18 to 22 ms cold | 56 ms | | |
| [Permits](permit-macs.md) | 87 µs per signature and 3 µs per tag | 5 ms | | |
| [Calls](transport.md) between members, 4.5 per owner | 90 µs between busy processes; 0.44 ms when a process wakes for one, against a floor of 0.16 | 6 ms | | |
| **Node processes** | | **67 ms** | **351 ms** | **371 ms** |
| [Planning](planner.md), and worker start | 14 to 47 ms per template, then cached; workers stay for 120 s | 0 | 25 ms | 26 ms |
| [Streams](streams.md), about 25 | 1.5 ms each, and 390 MB/s | 38 ms and bytes | 113 ms | 154 ms |
| [The escrow's job](compute.md) | 8 ms and the query | | 29 ms | 47 ms |
| **All** | | | **519 ms** | **600 ms** |
| Pooled DuckDB | | | 87 ms | 203 ms |
| Trino | | | 864 ms | 1,297 ms |

The node floor assumes that messages arrive in batches. A bank sees a few operations per analysis, so
most wake a process with cold CPU caches. [Two thirds of a lone batch](ledger-cpu.md) is cache misses, and
[lingering](linger.md) only halves the number of batches in a wave.

## Bytes per core

| Step | Rate | Source |
|---|---|---|
| Parquet scan | 0.5 GB/s of Arrow | [streams.md](streams.md) |
| AES-GCM | 2.3 GB/s at each end | The same |
| BLAKE3 | 6 GB/s at each end | The same |
| Staging | 2.5 GB/s | The same |
| All of these in series | 270 MB/s; measured 195 MB/s, and 390 MB/s with cached, narrowed columns | The same |
| Pooled DuckDB's self-join | 5 GB of tables in 0.85 s on 32 cores: at least 184 MB/s of tables | `python -m bench t4 --gigabytes 5` |

## The link

The 50 GB self-join releases 5.3 GB. One escrow node would need 42 s for that at 1 Gbit/s, and five need
8.5 s. Their computation took 20 s on 4 cores each when it was last timed, so with perfect overlap the
join would take about 20 s, against the measured 29 to 43.

## The disk

All nodes of a local alliance share one disk. With 100 processes that each wrote and synced 8 kB, on a busy
machine, it completed 14,000 appends or 24,000 overwrites a second. An analysis in a wave causes about 400
writes, and a wave about 18,000 a second. Not all of them are syncs, but the disk may be near its limit.

## Waves

At scale 0.02, 300 analyses need 4.9 s of 32 cores. They take 5.5 to 6.6 s, with 25 cores busy in the alliance and
under one in the clients.

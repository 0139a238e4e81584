# Roofline

What an analysis must cost with this protocol and these libraries. The counts are read from the code.
The unit costs come from the linked entries, many on a busy machine, so sums are estimates. This was
written after the first optimizations, and [targets.md](targets.md) compares it with the measurements.

## Round trips and syncs in series

A run that rules approve, with warm connections, catalogs and plans, and a result of one chunk. Owners
work in parallel, so the counts do not depend on their number.

| Step | Round trips between members | Synced writes |
|---|---|---|
| The gateway decides the run | 0 | 1 |
| The requester's member decides and pins | 0 | 1 |
| The other approvers decide and pin | 1 | 1 |
| The driver calls the escrow | 1 | 0 |
| Execution permits | 1 | 1 |
| Pulls, each after a release record | 1 | 1 |
| The escrow stores the result | 0 | 1 |
| The driver commits the outcome | 0 | 1 |
| Delivery permits | 1 | 1 |
| The escrow logs the release and sends the chunk | 1 | 1 |
| **At least** | **6** | **9** |

Each synced write is also a round trip within a member, and so is the read before each pin. At 30 ms
between members the floor is 180 ms plus the syncs. The measured median on real machines is about 500 ms,
which includes scans, transfers and computation.

## CPU per analysis

For 25 owners of 100,000 rows:

| Part | Unit cost | Floor | Measured |
|---|---|---|---|
| [Ledger](ledger.md), five replicas per owner | 6 ms per owner when batched; 20 ms one at a time | 150 ms | 500 ms at the unbatched cost |
| [Signatures](control-plane.md), mostly 625 permit checks | | 83 ms | 83 ms |
| [Calls](transport.md) between members, at most 155 | 90 µs between busy processes | 14 ms | About 1.4 ms each, with the handler |
| [Rules](policy.md) and contract validation | 0.1 ms per owner | 3 ms | |
| [Planning](planner.md) | 14 to 47 ms per template, then cached | 0 | |
| Worker start | Workers stay for 120 s | 0 | |
| **Node processes** | | **250 ms** | **936 ms** |
| [Streams](streams.md): scan, TLS, hash and staging | 12 ms per 3.2 MB | 300 ms | 625 to 650 ms for a self-join's 80 MB |
| The query at the escrow | | Pooled DuckDB's, less its scan | |

The node floor assumes that ledger writes batch. They do not, since a bank sees about ten operations a
second. The reference workload has 14 owners on average, which scales that floor to about 120 ms, with
signatures counted quadratically. A stream also has a fixed cost of 7 ms, or about 100 ms for 14 owners
of one table. Pooled DuckDB runs the whole analysis in 77 ms of CPU at scale 0.02.

## Bytes per core

| Step | Rate | Source |
|---|---|---|
| Parquet scan | 0.5 GB/s of Arrow | [streams.md](streams.md) |
| AES-GCM | 2.3 GB/s at each end | The same |
| BLAKE3 | 6 GB/s at each end | The same |
| Staging | 2.5 GB/s | The same |
| All of these in series | 270 MB/s; measured 125 MB/s | The same |
| A self-join with its transfer | 1.0 GB in 12.2 CPU-seconds: 82 MB/s | [partitioned-joins.md](partitioned-joins.md) |
| Pooled DuckDB's self-join | 5 GB of tables in 0.89 s on 32 cores: at least 175 MB/s of tables | `python -m bench t4 --gigabytes 5` |

## The link

One escrow node receives everything, at 125 MB/s on a 1 Gbit/s link. The 50 GB self-join releases 8.2 GB
after projection and compression, which takes at least 66 s before the join can start. A 60 s goal for
it is below this design's roofline. It needs [several escrow nodes](partitioned-joins.md) or a faster link.

## Waves

A wave's analysis costs 0.86 CPU-seconds, so 300 need 8.1 s of 32 cores. They took 13 s, with 20 cores
busy on average in the alliance. The benchmark's client is one Python process on the same machine; its
share of the gap was not measured.

# Running stages on the escrow's nodes

## Problem

[Partitions](partitioned-joins.md) were attempts of their own. Each scanned the owners' tables again, and was computed
only once all of its input was staged. [The planner](stage-planner.md) now gives any query a list of stages. This entry
is about moving their rows, and about what a failure costs.

## Decisions

| Question | Choice | Other options |
|---|---|---|
| How does a node get its buckets? | Ordinary requests, each for about 16 MiB of one stripe's buckets. They reuse the release log, fences, checksums and hedging unchanged | One request per bucket and stripe would be about 3,600 ledger writes for the 50 GB join. One long stream per stripe needs checkpoints and credits in the wire protocol. Without credits, TCP lets the small owners finish first, so no bucket is complete until late. Neither was built |
| What do permits name? | Nothing new. The hash keys and buckets are in the request, and can only select rows of an approved fragment | With the layout in the permits, the first attempt would have to be abandoned, and approvers without tables would learn the input size |
| Rows that small owners already sent | The coordinating node hashes them with the owners' expression | Asking again would release them twice |
| Who decides what runs? | One node, from the final job backwards: a bucket is needed while a needed consumer lacks its output | Running forwards, a successor would load buckets whose consumers have finished |
| Where do outputs stay? | In unlinked files on the node that computed them. Inputs of the final job are copied to the coordinating node at once | Replicated blobs, as for partitions, triple the bytes on the links that set the floor, and need records and deletion |
| How are nondeterministic tasks repeated? | An output lists the execution of each such task behind it. Outputs that disagree are never combined | Restarting the run on any loss is simpler, but a standard deviation is already nondeterministic |
| Does a node queue for disk when it joins? | No. The coordinating node reserves the whole run's size on itself | Two runs that each hold one node and wait for the other's would deadlock |
| Is the plan decided in the ledger? | No. Its digest names the sessions, so a successor with the same estimates finds them, and any other starts afresh | |

Rows of a fragment without a key are hashed too, by some of their columns. Positions would be cheaper, but two replicas
need not scan in one order. For the same reason a fragment that an owner cuts with a `LIMIT` is pulled whole.

Arrow's `take` has no kernel for the view type in which DuckDB exports a `BLOB`, `BIT` or `BIGNUM`. Such columns
are cast to plain binary and back. A `UNION` that contains one cannot be cast.

## Measurements

All are from one shared 32-core machine with a load average of 30 to 230, and from single runs. So bytes and counts are
exact, CPU times are rough, and seconds say little. Loopback has no compression and no link limit.

`python -m bench.reference local --passes join`, at scale 0.1 with 409 MiB per node and no worker started beforehand:

| Five joins | Released MB | Release records | CPU s of all nodes | Seconds: sum, deviation, distinct, median, self-join |
|---|---|---|---|---|
| Partitions (af8d2bf) | 4,006 | 2,336 | 254 | 2.7, 3.1, 9.1, 3.3, 3.5 |
| Stages (b03be47) | 3,426 | 971 | 187 | 3.0, 2.4, 4.0, 3.2, 3.4 |

**One scan.** If every request scans its stripe again, the join under a sum takes 68.9 instead of 30.9 CPU seconds, and 4.2 instead of 2.5 s.

**Failures.** A patch killed one owner node in the middle of a stream, and one escrow node after two of its tasks. All five joins
equalled pooled DuckDB. The join under a sum released 700 instead of 596 MB, which is about the lost node's fifth.

**Hashing at the owner.** For 2 million rows of four columns and 80 buckets, in one thread:

| | Scan, CPU s | Divide, encode and compress, CPU s | Compressed MB |
|---|---|---|---|
| One stream | 0.21 | 0.18 | 18.2 |
| Buckets | 0.23 | 0.38 | 21.1 |

So stages cost an owner half as much CPU again, and 16% more bytes, probably because a bucket's times are further apart. With 160 buckets, a
scan task of a million rows gave segments below the 8,192 rows at which packing began, and the join released 960 instead of 635 MB.

**Not measured.** These need real links: sending buckets while the scan still runs, the limit of 40 streams per node, and
the threshold of 256 MiB. That threshold is a calculation: about 0.75 s of one link, against 0.15 s of five and a round of permits.

## Tasks and threads

On the testbed the self-join took 41 s, against 24 s in release 0.3.0. Its tasks waited 1,661 s in all for one of two workers, while the
hosts were 33 to 60% idle. The wrong guess was that a task would use the eight threads that it was given. Decoding a segment of 25,000 rows
takes many short NumPy calls, which hold the GIL or hand it over. These are a tenth of the full size's tasks, with inputs of the full size, replayed one
at a time on a busy machine:

| Threads of a task | Sum: CPU s, elapsed s | Self-join: CPU s, elapsed s |
|---|---|---|
| 1 | 4.4, 4.4 | 13.8, 13.8 |
| 2 | 5.8, 2.8 | 21.2, 14.9 |
| 4 | 6.4, 2.3 | 29.6, 22.1 |
| 8 | 7.8, 2.8 | 30.1, 18.8 |

So a node runs one single-threaded process per slot. With one thread, DuckDB takes 77% of the sum's time, decoding and validation 18%, and
parsing the segments 3%. In the self-join DuckDB takes 40%, decoding and parsing 32%, and dividing and encoding the output 24%. A task's fixed cost is about 5 ms.

| Further change | By itself |
|---|---|
| Buckets of 64 instead of 128 MiB, and at least one per slot | The 50 GB join has 160 instead of 80. A run of 600 MB has 40 instead of 5, without which each node would use one thread |
| Buckets of a small output share a piece. A consumer of only some of them filters by the hash | The sum exchanges 800 segments instead of 8,200, and the median's three large exchanges 10,600 instead of 42,000 |
| No zstd for an output that stays on its node | The median's first stage took 5.0 and 5.8 instead of 6.1 CPU s, within the noise, and writes 2.2 times the bytes |
| A task with several slots runs one share of its divisible input in each | Not timed. The table above gives the cost of threads that it avoids |

Queued tasks exposed a gap in the simulator's test of a lost coordinating node. The successor took over finished outputs only, and ran the
unfinished tasks again on other nodes. It now adopts them.

A job keeps its memory until it ends, so a runaway job blocked all other large ones. Killing and repeating it would let a long legitimate
job starve, and DuckDB cannot lower the limit of a running query. So other runs get a bounded spare share after 5 s.

## Overlapping an exchange with its producers

`bench/alternatives/exchange_prefetch.patch` announces each finished output to its consumers' nodes, which fetch their pieces at once.
Without it, a node fetches the inputs of its later tasks while the earlier ones compute. For the self-join each node receives about
700 MB from the owners and 420 MB from its peers, over one link. So the patch gains only if the owners leave that link idle. Otherwise it
moves the exchange's 3.4 s in front of the consumer's computation, which they now overlap. That is a calculation: the patch
passes the tests of stages, but has not been timed on real links.

## A wrong standard deviation

The first check with little memory returned a standard deviation that was off by 0.2%, once in 42 results. The owners had released 0.4% fewer bytes than
for the other joins. Leaving out ranges of rows until all 60 groups matched identified exactly one row group of one part. The suspects were the shared pieces
and DuckDB's streaming of results. The cause was that a long scan has four threads, which share a file handle and call `seek` and `read` without a lock.
A thread could get the bytes of another row group, with valid checksums. With a delay after 5% of the seeks, about a seventh of the scans had a wrong row count, and four in
ten failed. With a position per thread, all 592 such scans were right. Release 0.3.0 scans on one thread.

## Memory

DuckDB spills in every attempt. After an out-of-memory error a job gets all of the node's memory, then one thread.
A task is then divided by more bits of its hash, and by segments of its probe side, since no hash divides a hot key.

| Check | Result |
|---|---|
| 22 TPC-H queries, 534 MB of tables, 53 MB of job memory | All equal pooled DuckDB. This runs in CI |
| The same with 2.7 GB, on five nodes of 53 MB | All equal pooled DuckDB |
| 36 reference analyses and 5 joins at scale 0.1 (5 GB), five nodes of 100 MiB | 40 equal pooled DuckDB. `trace_funds` was refused, until [recursions were unrolled](stage-planner.md#recursion) |
| `make test-memory`: TPC-H as above, and 36 analyses and 6 joins over the 25 largest banks on five nodes of 95 MiB | All equal pooled DuckDB |
| 6 joins at scale 0.1, each while an owner's node and an escrow node crash; again with the coordinating node | All equal pooled DuckDB |
| 500 generated queries, with tasks grouped and divided at random | No difference |

## Left open

- All rows of one key go to one node. The reference data's hottest key has 0.9% of the rows, and its five shares
  lie between 19.5 and 20.5%. Spreading a hot bucket over nodes would need its size before it is sent.
- Fragments that join keys or a semi-join narrow cross only the coordinating node's link, as do the sources of the keys. In buckets,
  every request would carry the keys again. The worst case, a target that is released whole for having too many keys, now uses all links.

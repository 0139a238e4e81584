# Partitioned joins

[Stages and their exchange](exchange.md) have since replaced partitions.

## Problem

One escrow node runs a whole analysis, so a large join is bound by that node's cores, memory and
link while the member's other four nodes may be idle. The owners could hash-partition their
fragments over all five. That multiplies permits and failure cases, so it needs a measured gain.

## The prototype

`python -m bench.alternatives.partitioned_join`, at commit 90c60ce. It runs `LARGE_JOIN`, a self-join
on account and hour, over 25 Zipf-sized owners with 25 million payments (1.0 GB of Arrow). The
planner, receivers and compute workers are the product's, over TLS on loopback, without consent.
Every result is compared with pooled DuckDB.

An owner partitions in one pass: DuckDB computes the partition number, Arrow sorts each batch by it,
and the one scan writes to five connections. Each node runs the unchanged plan, and a hard-coded
query merges the five partial results. There are two choices of key:

- **By join key**, the general case. Each side is partitioned on its own columns, so the table is
  scanned twice and 1.4 GB leaves the owners.
- **By shared key.** Both sides of this query have the same hour, so each row is sent once.

With `equal_cores`, everything shares 8 cores, and the single node has the memory of all five. With
`fixed_nodes`, each escrow node has one core and the same memory limit, and the owners share three
cores. With `--hot-key`, 30% of all payments go to one account in one second.

The variants alternate, three times after a warm-up. Other work kept the 32-core machine's load
average at 35 to 75 and competed for the same cores, so CPU time is the steadier figure. Each owner
sends a fragment as one stream in all variants, whereas the product slices large ones.

### Results

Seconds of each run, then the median CPU seconds of all processes.

| Layout | One node | Five, by join key | Five, by shared key |
|---|---|---|---|
| Equal cores, 10 GiB in total | 5.4, 5.6, 4.8; CPU 12.2 | 5.3, 6.5, 5.6; CPU 16.8 | 3.7, 5.9, 6.0; CPU 13.3 |
| The same, hot key | 4.1, 5.2, 4.4; CPU 13.9 | 5.6, 5.3, 3.5; CPU 18.5 | 5.0, 4.3, 4.1; CPU 15.6 |
| 1 core and 4 GiB per node | 7.9, 9.8, 9.5; CPU 13.2 | 4.4, 4.9, 5.1; CPU 17.7 | 3.9, 4.0, 3.9; CPU 15.0 |
| 1 core and 0.5 GiB per node | 24.4, 15.4, 16.6; CPU 19.9 | 5.6, 3.9, 3.7; CPU 15.4 | 6.4, 5.1, 4.7; CPU 18.6 |
| The same, hot key | 19.6, 15.7, 15.8; CPU 19.0 | 4.5, 6.0, 4.9; CPU 16.6 | 7.8, 9.2, 8.4; CPU 17.1 |

| | One node | Five, by join key | Five, by shared key |
|---|---|---|---|
| Median staging seconds, range over the layouts | 1.8 to 2.3 | 2.7 to 3.6 | 2.2 to 3.3 |
| MB staged on the busiest node | 1,007 | 282 | 225 |
| The same, hot key | 1,007 | 475 | 448 |

- On equal cores partitioning gains nothing, and costs 33 to 38% more CPU by join key, or 9 to 12% by
  shared key. DuckDB already runs a join in parallel within one process.
- With five times the cores and memory, it is 2.0 to 2.4 times faster. Staging on the owners' three
  cores then takes more than half of the time.
- When the input is twice one node's memory limit, it is 3.2 to 4.2 times faster, and uses less CPU
  than the single node. The single node still finishes with the right answer.
- The hot key puts 44% of the rows on one node, which cuts the shared key's gain from 3.2 to 1.9
  times. By join key only one side is skewed, and the gain falls from 4.2 to 3.2. Nothing here splits
  a hot key, and this one matches few rows.

No link was limited. By calculation, 50 GB of uncompressed Arrow takes 400 s to enter one node at
1 Gbit/s, and 80 to 112 s to enter five. Compression divides both.

## Decision

**An escrow partitions a run only when its input is too large for one node.** One node wins where
the cores are shared or busy, which includes peak load. The limit is `limits.partition_bytes`
(8 GiB of Arrow), or 3/8 of `limits.memory_bytes` if that is less, since a self-join peaked at 1.5
times its input. The planner's side is in [partition plans](partition-plans.md).

| Question | Choice | Rejected, and why |
|---|---|---|
| When is the size known? | An ordinary attempt starts, and is abandoned if its first complete streams extrapolate above the limit | Stored sizes ignore filters and partial aggregates, so they would partition selective runs. Row counts from the owners would be a new flow. A separate sample would delay every large run |
| Who says how to hash? | Each owner derives the plans itself, and the permits name one by its digest | SQL from the escrow would run beside an owner's tables. Column names alone cannot express `date_trunc('hour', ...)`, on which the self-join sends each row once |
| One scan with several outputs, as in the prototype? | No: each partition scans again | It would tie all nodes to the slowest, need them reserved together, and rule out partitions that run in turn |
| How many partitions? | The least multiple of the node count at which one fits the limit, at most 64 | One per node bounds neither memory nor disk |
| Which node? | Each has two in flight, one staging and one computing, and takes another when one ends | With a fixed assignment, other partitions would queue behind a hot key |
| Where do partial outputs go? | Encrypted blobs on a majority, with a ledger record | Kept on one node, they would be lost with it, and would need their own transfer and deletion |

Partitioning adds no flow, and no new way to close a permit:

- A partition is an ordinary attempt, with its own permits and release records. An owner applies the
  hash to the output of the approved fragment, so it can only narrow the flow.
- The digest covers the keys, their types and DuckDB's version, and is decided once per run. If any
  node derives no plan with that digest, the run is computed whole. Receivers do not hash the rows
  again: an owner that sends wrong rows could as well load wrong rows.
- The merge is one more attempt. It requires exactly one output per partition, all of its own run and
  snapshots, and only it checks the conditions. A partial output has no result record, and a key that
  the delivery path does not derive.
- Partial outputs are deleted after the merge, on a refusal, by a revocation or at the contract's
  expiry. Those of a cancelled run can stay until that expiry, as its result would.

**The scheme discloses a little.** Every approver sees the partition count and which plan was chosen.
These tell the total input size in steps of the node count times the limit, and which side is small, but
only for inputs above the limit. The duration of the run tells about as much.

A hot key is avoided and not split. A join with a small side needs no hash: the large side is divided
by its Parquet parts, and the small one is broadcast. Otherwise the planner prefers a composite key.
A single key that exceeds a node still spills, and the run is refused if no disk holds it.

## The product, measured

Commit ec9678a, with consent, on one shared 32-core machine at a load average of about 20 to 40. Three
owners of five nodes held 23 million payments. Two escrows of five nodes had `thread_count = 1` and
1 GiB per node, and one of them had partitioning disabled by a patch. Processes were not pinned to
cores. The variants alternated, three times after a warm-up, and every result equalled pooled DuckDB's.

| Join (`bench.large_join`) | Variant | Seconds | Released MB |
|---|---|---|---|
| Self-join | One node | 13.4, 13.9, 12.2 | 595 |
| | Five partitions, hashed on the hour | 1.8, 1.9, 2.4 | 940 to 959 |
| Payments to accounts | One node | 4.5, 3.7, 4.8 | 494 |
| | Five partitions, accounts broadcast | 1.8, 2.0, 1.7 | 658 to 756 |

The gain is 7.2 and 2.5 times by the medians. It comes from five times the threads and memory, so it
says nothing against a single larger node.

The abandoned attempt is the price: 121 to 363 MB and 0.2 to 0.7 s here. It lasts until the first of
12 concurrent streams end, and these inputs had only 16 to 19 streams.

### 50 GB on separate machines

25 owners of five 2-core machines, and an escrow of five machines with 4 cores and 16 GB each, with a
30 ms round trip and 1 Gbit/s per node. Both results were correct in both runs.

| Join | Before | With partitions |
|---|---|---|
| Self-join | Filled the disk | 43.3 and 39.2 s, in five partitions, with 1.4 GB of disk per node |
| Payments to accounts | 114 s | 30.0 and 38.9 s |

Other changes, such as packed segments, lie between the two columns. The self-join spent 3 s on the
abandoned attempt, 16 s on the transfer and 20 s on the computation.

The 38.9 s run released 6.85 GB and the other 6.03 GB, so part of it was probably repeated. Its logs
were not kept; [later runs](real-machines.md#why-one-run-released-14-more) point to repeated sampling. Reading the code for it showed that a node's partition was
given up after 4 s of silence even if the node then finished first. Now the first output counts.

## Repeated work

| Fault | Cause | Fix |
|---|---|---|
| A second node repeated a large job | The driver took a node with a saturated link for silent | A node records that it starts a job of over 1 GiB stored. Another node that is asked waits for it, and takes over only after 4 s without an answer to a ping |
| A disk that filled during staging was retried without end | The error counted as a broken stream, so each replica was tried, and then each node again | It ends the attempt at once, and the driver asks that node no more |
| A requester could repeat a successful run at will | Only failures were recorded | The stored result answers later requests for the run |
| After the coordinating node crashed, its successor repeated partitions that were still running | It assigned them to other nodes | A node prefers the partitions whose index matches its own, and a repeated request joins the first |

The simulator found the last one. Recording results had a side effect: two mutations of other rules
were no longer detected, because the dishonest requester never got a second computation. That
scenario now loses the record in three of four seeds, as a crash can.

Regression tests: `tests/simulation/alliance/test_escrow_work.py`.

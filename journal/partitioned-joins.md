# Partitioned joins

## Problem

One escrow node runs a whole analysis, so a large join is bound by that node's cores, memory and
link while the member's other four nodes may be idle. The owners could hash-partition their
fragments over all five. That multiplies permits and failure cases, so it needs a measured gain.

## Method

`python -m bench.alternatives.partitioned_join`, at commit 90c60ce. It runs `LARGE_JOIN`, a self-join
on account and hour, over 25 Zipf-sized owners with 25 million payments (1.0 GB of Arrow). The
planner, receivers and compute workers are the product's, over TLS on loopback, without consent.
Every result is compared with pooled DuckDB.

An owner partitions in one pass: DuckDB computes the partition number, Arrow sorts each batch by it,
and the one scan writes to five connections. Each node runs the unchanged plan, and a handwritten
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

## Results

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

## Verdict

**Partitioning is not in the product.** One node wins where the cores are shared or busy, which
includes peak load, because other analyses use the other nodes. Partitioning wins for a single join
that exceeds one node's memory or link while the other nodes are idle. For such joins the product is
2 to 4 times slower than it could be. Until then the remedy is a larger escrow node, which the rows
for equal cores show to be as fast.

Adding it safely would take:

1. **Planner.** Prove that every join in the plan is an equality on the partition key, and split the
   query into a partial and a merging step. Distinct counts, windows, `min_group_size` and functions
   need all of a group's rows, so such plans must stay on one node unless the key covers the group.
2. **One partition function.** Pin the count, the key's type and the hash in the attempt. DuckDB's
   `hash` depends on the type and may change between versions, and two owners that disagree would
   silently lose matches. Each receiver should check that its rows belong to its partition.
3. **Consent.** A permit names one holder node, so each partition is an attempt with its own permit
   set and release records, plus one for the merge. A revocation must close all six. Partial results
   cross between escrow nodes and need the same fences and deletion as other data.
4. **A complete merge.** It accepts exactly one output per partition, all from the same snapshots,
   and only then checks the conditions. No partial result may be deliverable.
5. **A sender with several outputs.** The prototype starts once all five nodes have asked, runs at
   the pace of the slowest, and has no failure handling. The product must abort one stream without
   the others, count each stream's bytes, and rescan for one lost partition.
6. **Admission and reuse.** Reserve five nodes together without deadlock, and either record the
   partitioning of a saved step or not save it.

# The owner's scan cache

## Problem

In a wave at full size, one host of the largest bank spent 220 CPU-seconds in scanners. 83 of them hashed and encoded whole tables for
the 15 large analyses, which have only six different fragments. The accounts table was encoded again for every lookup that joins it.
Parameters differ in every run, so a cache of whole results or streams would never hit.

## Options

| Option | Verdict |
|---|---|
| Cache by the fragment's SQL and parameters | Never hits: `booked_at < $until` has a new value in each run |
| Send Parquet column chunks as they are | Not built. It is free for the owner, but cannot hash rows into buckets, and gives up the smaller encodings |
| One scan for all runs that wait for the same part | Not built. It helps only runs that wait together, and a slow receiver holds the others |
| **Cache each task's output, without the comparisons that the part's bounds prove** | Chosen. A running task is shared too |
| An index of each part's keys, for lookups | Not built. Fetching rows costs 3 ms per row group that has one, against 2.5 to 5 ms for scanning it. A busy account is in most groups, so only lookups by reference would gain much |

Only outputs without any parameter are kept. Others would fill the disk for a repeat that rarely comes. Tasks are not aligned to fixed part
boundaries, because that would split partial aggregates and release more rows. So a window's parts hit only where a task has one or two of them.

A stripe of a staged run used to go to a replica chosen by the run's id. It now depends on the owner and the columns.

## What it gains

CPU-seconds of one host's bulk scanners in a wave of 300 (360 million transactions, no faults, one wave each):

| | First wave after a start | Second |
|---|--:|--:|
| Without the cache | 132 to 191 | Not measured |
| With it (d54cd71) | 84 | 54 |

Rows were also sorted before encoding by then, which costs CPU time. The cache gains nothing for a filter with a fresh threshold, which most medium
analyses have. A workload whose large analyses never read the same columns twice would gain nothing either.

## Safety

The key has the fragment's syntax tree without the proved comparisons, the parts with their checksums, the declared columns, the bucket hash and the
encoding. It is made by clearing the fields that cannot matter, so a new field of a scan becomes part of the key unless somebody decides otherwise.
A spool file lived for seconds, and a cached one can live for hours, so the node verifies its checksums at every use. That takes about a tenth of the node process's CPU time in a wave. Verifying once a minute [was undone](bugs/damaged_cache_repeats_releases.md).

## Eviction

At full size, the variants of a large analysis with literals and with parameters have the same keys for all their tasks, unless a parameter is part of the grouping, as in
`active_payers`. A wave's large outputs take about 1.4 GB per node of the largest bank. But the 40 test hosts had 11 GB free for five nodes, and below 4 GiB the cache deleted everything.
Also, each literal threshold of a medium analysis added outputs that no run reads again.

The cache now evicts only the missing bytes. An output without a filter, or with a hit, counts as ten minutes younger. **No wave has measured the gain**, nor recorded the hits.

Medium analyses with the same filter shared 0 to 2 of their 2 to 10 tasks, because a task starts where the window does. Fixed boundaries would also need each part to stay on one replica.
That was not built: it is an estimated 6% of the largest bank's scans.

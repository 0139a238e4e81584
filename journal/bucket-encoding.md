# Less CPU time per row in scans and stages

## Problem

In the second [full-size wave](full-size-0.6.md), the largest bank's five hosts used 2,559 CPU-seconds: scanners 1,397, nodes 398 and compute workers 217.
Three changes to the order of work had gained nothing. An owner took 390 to 740 ns to scan, bucket and encode a row of a large join, of which DuckDB took 120 to 200.
One medium analysis with three `DISTINCT` counts took 4,300 ns a row at the escrow.

## Method

`python -m bench.analysis_cpu DIRECTORY` runs an analysis over the largest bank's full-size tables with IBAN ids, through the product's scans, encoding and jobs on one thread.
Each variant is commit `4c2816de` with one change reverted. Variants ran at the same time, three times, on a shared machine whose speed varied by half between runs. So
compare the figures at the same position of two cells. Every variant and run had the same result digest. With compression forced on loopback, all 48 analyses
and the six joins also equalled pooled DuckDB at scale 0.05.

## One encoding for all buckets

A row's text was moved three times: into its bucket, into a segment, and into sorted order. Each of 160 segments then chose its encodings anew.
Now an id becomes a record of its varying bits, and repeated text becomes a code, once per task. Only those are moved, once. The format is unchanged.

| CPU-seconds | Million rows | Scan before | After | Jobs before | After |
|---|--:|---|---|---|---|
| `forwarded_payments` | 84 | 66, 80, 68 | 47, 59, 49 | 79, 83, 69 | 68, 78, 66 |
| `payee_risk` | 80 | 37, 47, 40 | 28, 37, 28 | 18, 21, 19 | 18, 21, 19 |
| `risk_corridors` | 80 | 37, 45, 37 | 29, 34, 29 | 60, 59, 47 | 54, 57, 47 |
| `merchant_outliers` | 13 | 5.1, 5.6, 5.2 | 4.7, 5.3, 4.5 | 2.5, 3.9, 2.4 | 3.4, 3.8, 3.7 |
| `pass_through` | 9.5 | 6.5, 7.3, 5.5 | 6.1, 7.1, 4.5 | 2.2, 2.5, 2.4 | 2.1, 2.4, 2.3 |
| `impossible_travel` | 8.3 | 3.0, 3.4, 3.1 | 2.7, 3.2, 3.2 | 7.0, 8.4, 7.3 | 7.0, 8.2, 6.7 |
| `inflow_bursts` | 5.4 | 3.6, 4.5, 4.3 | 3.1, 4.4, 4.5 | 4.0, 5.8, 4.1 | 4.2, 5.7, 3.5 |
| `watchlist_payments` | 4.0 | 1.12, 1.48, 1.59 | 0.95, 1.18, 1.46 | 0.45, 0.57, 0.40 | 0.43, 0.59, 0.36 |
| `account_counterparties` | 2.8 | 1.6, 2.3, 2.1 | 1.7, 2.3, 2.1 | 0.23, 0.27, 0.28 | 0.22, 0.29, 0.26 |

Scans into 160 buckets take a quarter less, and those into 40 between nothing and a fifth less. The bytes are equal within 0.3%. Peak memory is up to 125 MiB higher.
The jobs of `merchant_outliers` looked slower, but three more pairs of it alone took 2.0 to 2.1 s each.

| Option | Measured | Verdict |
|---|---|---|
| Move each byte plane by itself | 4 ns a plane, against 7 for a record of eight. Without a dictionary per segment, merchants took 7.4 bytes a row instead of 4.6 | Replaced by records |
| A dictionary for a segment whose sample has up to 75% distinct ids, instead of 50% | `payee_risk`: 361 MB instead of 453, and a scan of 32.5 s instead of 28.3 | The owner's CPU time is the scarcer resource in a wave. A join alone might prefer the bytes |
| Tasks of 224 MiB instead of 128 | Self-join: scan 41.8 s instead of 43.9, jobs 58 instead of 65. `payee_risk`: 27.0 instead of 28.1, with 170 MiB more | Too little for that memory in every scanner and job |
| Huge pages for `malloc` | 419, 1,025 and 780 ns a row for three scans, against 428, 1,065 and 770 | No gain |
| Decode ids by a transposition, or as 16-bit or 32-bit words | 21 to 28 ns against 18, for small segments | Slower |

Wrong guess: that moving text was most of the cost, and that it would fall by 40%. A random read costs 4 to 9 ns whatever its width up to 8 bytes, and the
profile is flat: DuckDB 30%, zstd 12%, moves 9%, and nothing else over 7%.

## Several DISTINCT arguments

Their exchange has a branch for each argument. DuckDB then filled one hash table per call with the rows of all branches. One `GROUP BY` now removes all duplicates.

| CPU-seconds of jobs | Before | After |
|---|---|---|
| `distinct_payers` | 27.8, 38.1, 40.7 | 22.4, 29.7, 31.2 |
| `shared_devices` | 5.1, 6.5, 8.0 | 4.3, 5.5, 6.3 |
| `join_distinct`, whose exchange has one argument | 22.8, 32.3, 33.8 | 24.2, 30.7, 32.9 |

| One task's SQL, over 887,000 rows of the fragment | Seconds |
|---|--:|
| Three `DISTINCT` counts over the branches | 1.99 |
| The same, each with `FILTER (WHERE x IS NOT NULL)` | 1.50 |
| **One `GROUP BY`, and plain counts** | 0.88 |
| Rows hashed by the grouping key: three `DISTINCT` counts; `list_unique` of three lists | 0.75; 1.83 |

The last row needs neither exchange, so a task would take 0.9 s in all instead of 2.9. But it is [unsafe for few groups](stage-cpu.md#not-built). The escrow could find
the frequent keys in a sample, and use the branches only for those, at an estimated 1.5 s. That was not built: it adds four stages to every such query, and reads a join's output three times.

## Workers that grew with every call

Freed pages stay mapped, so that the next call has no page faults. But jemalloc does not split a free extent for a request under 1/64 of its size, so small
allocations kept taking new pages. A scanner passed its idle limit after one or two grouped tasks, and was replaced.

| MiB after each of six equal tasks of `shared_devices` | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| Before; the median of three runs | 637 | 752 | 862 | 960 | 1,059 | 1,166 |
| `lg_extent_max_active_fit:64` | 621 | 638 | 644 | 646 | 649 | 651 |

The peak of `distinct_payers` fell from 2,359, 2,236 and 2,394 MiB to 807, 801 and 812. The CPU time in one process is unchanged. The gain is that a scanner
survives, now up to 768 MiB: the first task of a new one took 1.44 to 1.62 s, and the second 1.19 to 1.37. No wave measured that by itself. Returning pages at once took 400 MiB and a fifth more time.

## Not built

| Option | Evidence |
|---|---|
| Keep other banks' jobs off the largest bank's hosts | Compute workers were 8 and 13% of those hosts' time in two waves. Placement already avoids them |
| Partial aggregates below a join, as in `watchlist_payments` | Grouping by payee takes 196 ns a row and leaves 36% of the rows, which then need encoding. That is about the 270 ns of sending all |
| Skip an owner's `DISTINCT` that removes little | For `distinct_payers` it removes 5% of the rows, and takes 71 of 184 ns. But it would release more, and a sample of 16,384 rows cannot tell it from one that removes two thirds |
| Align tasks to fixed parts, so that time windows share the scan cache | An estimated 5% of the largest bank's scans, since replicas do not share a cache. One part per task doubles a `DISTINCT` output, from 36% of the rows to 75% |
| Part ranges by replica speed | It removes no work, and one machine cannot show its gain |

## Less memory, and little less CPU time

### Problem

On 40 hosts, the largest bank's scanners used about 1,200 CPU-seconds of a wave, and its target allows 600. Page faults were 7.5% of those hosts' time.
A bulk scanner had 500 to 1,100 MB, so many passed the idle limit of 768 MiB, and the [memory budget](memory-budget.md) restarted 37 workers in one wave.
**The target of 600 is missed.** The changes below save 20 to 48% of a scanner's memory, but only 0 to 13% of its CPU time in one process. No wave at full size has measured them.

### Method

A fifth of each analysis's scan tasks over the largest bank's full-size tables, in one process with a worker's allocator settings. Old and new ran at the same time on
different cores of a busy machine, twice unless stated. Resident memory includes the libraries and the planner.

### Each batch is reduced as it arrives

A task held up to 128 MiB of Arrow text, then copied its columns to concatenate, pack and move them. Now each batch is ordered by bucket at once, its ids become records
and its repeated text codes, and the batch is freed. A bucket is a slice of each chunk, and is sorted by itself. The format is unchanged.

| Scan | MiB before | After | ns a row before | After, with larger tasks |
|---|--:|--:|---|---|
| `forwarded_payments` | 367 | 297 | 554, 558 | 492, 480 |
| `payee_risk` | 455 | 290 | 379, 367 | 365, 364 |
| `amount_profile` | 503 | 264 | 315, 313 | 317, 320 |
| `risk_corridors` | 446 | 301 | 334, 335 | 337, 340 |
| `unseen_devices`, after its grouped logins | 739 | 501 | 378, 359 | 345, 345 |
| `active_payers`, grouped | 741 | 570 | 265, 264 | 274, 253 |
| `device_rings`, grouped | 773 | 580 | 329, 333 | 344, 345 |
| `merchant_outliers` | 379 | 259 | 157, 156 | 153, 149 |
| Four large joins with UUID ids, at scale 0.15, once | 345 to 435 | 249 to 285 | 263 to 558 | 265 to 541 |
| The same with integer ids | 301 to 422 | 228 to 261 | 165 to 332 | 150 to 314 |

Bytes were equal or up to 3% fewer. Eight analyses had the same result digest. So had every type of `test_all_types()`, and six synthetic tables, one like TPC-H's `lineitem`.
The whole of `payee_risk`, once and not at the same time, took 29.9 s to scan instead of 27.7, and 14.3 s of jobs instead of 17.0.

It costs something in three cases. Text ids that are too few to pack, such as 250,000 rows in 160 buckets, are converted back: 0.21 s instead of 0.12 for UUIDs as text.
A table with 80% of its rows in one bucket took 0.72 s instead of 0.62. And the sort column is now chosen from one bucket, which made segments of 500 rows 3% larger once.

### Larger tasks

With that memory, an ungrouped task takes up to 208 MiB of Arrow data instead of 128. By itself, in three runs: `forwarded_payments` 562, 534 and 533 ns a row became 499, 477 and 470,
and `payee_risk` 362, 357 and 348 became 344, 309 and 342. Both send 1% fewer bytes, and need 20 to 40 MiB more. A call of such a task may output twice as much, since only a single call's output is cached.

### What failed

| Option | Measured |
|---|---|
| [Gather in two steps that fit the L2 cache](../bench/alternatives/two_step_gather.patch), from the buffered table | Within 6% either way. Alone, one gather of 3 million values takes 20 to 73 ns each, and one within a batch 2 |
| Batches of 61,440 or 32,768 rows, to stay in that cache | 345 and 353 ns a row against 347 |
| Packing ids in blocks of 8,192 | 3 to 5% slower |
| DuckDB with small batches or a small streaming buffer | 0 to 8% of its own time |
| Two or three threads for a grouping, which then partitions its hash table | 15 to 35% more CPU time |
| `thp:always` for DuckDB's allocator | Its build has no support |

Wrong guess: that cache misses were a fifth of the time, as the gathers alone suggested. Each step that was removed came back as the first read of cold memory in the next.

### What stands in the way

A large scan is now 35 to 40% DuckDB, 12 to 15% zstd, 12% packing ids, 12% moving rows and 5% verified reads. DuckDB alone takes 105 to 210 ns a row, whatever the batch size:
20 to 70 to hash, and 40 to 80 to export. Halving the total needs parts that store ids packed and hashed, or compiled code that does all passes at once.
Not built: computing a hash key's expression once instead of twice, and having DuckDB export codes for repeated text. Each is an estimated 5 to 10% of the scans that have one.

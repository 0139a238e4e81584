# The CPU time of stages

## Problem

In a full-size wave on 40 hosts, compute workers used 5,500 to 5,700 of 12,700 to 14,800 CPU s, more than any other role.

The first guess was cold workers, since buckets arrive slowly in a wave and an idle worker exits after 3 s. But the steady pass, scaled by its released
bytes, predicts 4,400 s. And in a new process, a task of 750,000 rows took 280 ms against 255, or 695 ms against 620 with an exchange. So most is work per row.
Keeping 256 MiB of freed heap, as scanners do, changed nothing.

## Method

Each stage of an analysis ran through the worker's `compute_task` in one process, on one thread, with two buckets. The tables were those of scale 0.04
with IBAN ids, and the plan was that of 20 times their size. These are CPU seconds of three alternated runs on a loaded machine, without the owners' work.

| Analysis | Change | Before | After | Stages |
|---|---|---|---|---|
| `pass_through` | Hash | 0.73, 0.68, 0.64 | 0.29, 0.30, 0.30 | 3 to 1 |
| `inflow_bursts` | Hash | 1.43, 1.24, 1.19 | 0.70, 0.78, 0.74 | 2 to 1 |
| `device_rings` | Hash | 0.78, 0.66, 0.67 | 0.41, 0.44, 0.42 | 5 to 4 |
| `unseen_devices` | Hash | 3.08, 2.72, 2.86 | 2.47, 2.52, 2.53 | 3 to 2 |
| `merchant_outliers` | Quantile | 2.36, 2.10, 2.29 | 0.42, 0.42, 0.38 | 8 to 1 |

Weighted by their frequency, that is an estimated seventh of the stages' time in the medium and large analyses that are open for tuning. No wave has confirmed it.

**Hash.** The planner has no distinct counts, so it assumed that any grouping may have a few huge groups, and exchanged partial values. But a fragment
that owners have grouped or deduplicated has one row per key and scan task. If it is large, its keys have many values and none is frequent, so owners can hash by them.
That evidence alone changed no plan: the search charged a fifth of an exchange for the risk of an owner's hash, and estimated that the exchange carries only a quarter of the rows. The charge is now lower for such fragments.

**Quantile.** Two passes keep a hot group out of one task. A self-join on the same keys sends the group there anyway, so the quantile now takes one pass, if all
its values would fit in one task's memory.

## Not built

| Option | Measured | Verdict |
|---|---|---|
| Hash by the grouping key under several `DISTINCT` counts | `distinct_payers` takes 4.5 s, the most of any medium analysis. Its exchange has 2.5 rows per input row | With a key such as a country, one thread would do nearly all the work. A `LIMIT` is no evidence, since tools add one to every query. A sample would be, but the chosen hash would tell owners about each other's rows |
| Deduplicate that exchange in one hash table | 0.39 s instead of 0.54 for 2.1 million rows | A tenth of one analysis |
| A hash of the key as a window's first partition key | 0.42 s instead of 0.46 | Too little |
| Fewer, larger blocks in an exchange | Repartitioning takes 290 ns a row into 2 buckets, and 600 ns into 160 | The best remaining option for large joins. A task would need several buckets' memory |
| Text keys as integers | See [the task graph](task-graph.md#text-keys-as-64-bit-words) | A fifth of a join |

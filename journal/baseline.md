# Baseline: the first working version

Commit `5d3b2f9041a58bfd50bee525b51416e0c4b57305` is the first in which an
analysis runs from proposal to result. It already has two early speed changes: P-256 key exchange,
and routing a run's requests to one node per member.

All figures here come from one 32-core AMD EPYC machine with 125 GB, **shared with other work**, and
each is one run. They show that the benchmark works, and the order of magnitude. To compare a later
version, time both alternately on a quiet machine.

## Reference workload

40 banks of 5 nodes, scale 0.02 (class limits of 5 MB, 100 MB and 1 GB), no paused nodes, an append
and a revocation about once a second. The load average was 81 before and 58 after, mostly from
other work. The product was `5d3b2f9`, and `bench/` was that of `b8a0126`.

```sh
python -m bench run --seconds 25 --rate 4 --wave 0 --warm-up 100 --seed 1
```

| Class | Delivered | Mean input | p50 | p99 (here the maximum) |
|---|---|---|---|---|
| small | 71 of 71 | 3.4 MB | 287 ms | 887 ms |
| medium | 18 of 18 | 65 MB | 313 ms | 723 ms |
| large | 2 of 2 | 802 MB | 557 ms | 632 ms |

- 2,066 analyses per core-hour: 159 CPU-seconds for 91 analyses, which includes the background work.
- 74.4 MB released. All 91 results equal pooled DuckDB's.
- Revocations: p50 28 ms, maximum 94 ms (20). Appends: p50 125 ms, maximum 241 ms (21).

A small analysis takes about as long as one with 20 times the input, so fixed cost dominates.

## The worse runs

**Overload collapsed.** The default command (`run --seconds 40 --seed 1`, same product code) began at
a load average of 15, which rose to 315. Other work ran too, so the benchmark's share of that is
unknown. With 64 analyses at a time, the alliance completed 2.0 a second, and five submissions
timed out after 30 s. Three more had timed out during the warm-up, at 32 at a time. Seven of the
eight were at `bank_01`, the busiest requester, with errors such as
"no majority of the member's ledger replicas is available" and "contention for key". In the wave
of 300, a background submission timed out and aborted the benchmark, so **there is no baseline figure
for a wave of 300**. The benchmark now counts such a failure and continues.

**A wave of 100, shortly before `5d3b2f9`** (uncommitted tree, scale 0.01, load average about
100): p50 18 s, 590 analyses per core-hour, and only 76 delivered. The logged failures were all one
bug: one driver reported the run ready, and a second driver that had not learned the outcome then
answered the fetch. It was fixed before that commit. The same run's steady phase, at 4.4 analyses a
second, gave p50 405 ms for small analyses and 1,581 analyses per core-hour.

## Other first figures

At commit `6ed152a`, a little after `5d3b2f9`, with a load average of 30 to 40:

| Measurement | Figure |
|---|---|
| `t2 --banks 25 --repeats 10`: median of 25 banks of 100,000 rows | 294 ms; Trino 377 ms; pooled DuckDB 68 ms |
| `cluster up --banks 200 --nodes-per-bank 5 --synthetic-rows 0` | 29 s; `down` 3.7 s |
| Those 1,000 nodes, idle, before any analysis | 16.2 MB PSS and 0.004% of a core per node |

## Running the baseline again

```sh
git worktree add /tmp/baseline 5d3b2f9
PYTHONPATH=/tmp/baseline/src python -m bench run --rate 4 --seed 1
```

The report's `commit` names the checkout of `bench/`. If the current benchmark no longer imports
against the old package, run the command inside `/tmp/baseline`.

# Sending first, in place of an estimate

**Status: rejected, since it gained nothing and a lookup needs its estimate. [Only the estimator's processes went](scan-processes.md).** `bench/alternatives/send_first.patch` applies to 853ff41d.

## Problem

Before it answers a request, an owner prunes parts and samples rows in a pool of estimator processes. In 0.5.0 an estimate cost more than
the scan that it predicted.

## The prototype

- A scanner prunes the parts, from the bounds in their records. The estimator role and its samples go.
- The owner sends the first scan tasks of each input, up to the request's byte limit. The trailer has a *remainder* for each
  incomplete input: its size class and its part ranges.
- Without a remaining filter, the size follows from row counts and no task runs. Otherwise finished tasks predict it. A task at the edge of
  a time window predicts nothing, so up to two run first.
- The list of tasks depends only on the request. Cutting tasks by observed sizes would let two replicas output different partial
  aggregates for one bucketed part range.

## Measurement

```sh
python -m bench.reference local --cache DIR --scale 0.0076 --banks 14 --wave 100 \
  --passes warm_up,wave,wave --fault-share 0 --no-background
```

CPU-seconds of the second wave, on four cores of a shared machine. Each row is one run, and every result equalled pooled DuckDB's.

| Variant | Total | Nodes | Scanners | Estimators | Senders and receivers | Total of the first wave |
|---|--:|--:|--:|--:|--:|--:|
| 4797e96d | 97 | 41 | 28 | 2.9 | 7.9 | 132 |
| Send first | 97 | 44 | 30 | 0 | 7.9 | 99 |
| 4797e96d | 92 | 38 | 28 | 2.7 | 7.4 | 164 |
| 4797e96d, never spreading requests over a member's nodes | 105 | 48 | 27 | 2.9 | 8.7 | 231 |
| Send first | 105 | 47 | 32 | 0 | 9.2 | 121 |

**The guess that estimators are a main cost is out of date.** They take 3% at this scale, and their pruning moves to the scanners.
Both first waves were a quarter cheaper with the patch, but planners, which it does not touch, were 15 to 25% cheaper too.
So that may be the machine's load. Larger scales were not measured. There a
filtered input that gets stages wastes up to one scan task, which costs more than a sample.

## What the prototype lacks

- Retained inputs: the trailer must omit the keys of unsent parts, and held parts must count toward the limit.
- Two tests of `tests/integration/engine/test_transfers.py` fail, and were not diagnosed.
- Eight simulator tests fail. Four only patch a changed signature, and one is in `test_escrow_work.py`. The mutations
  `second_result_delivered`, `broken_stream_skipped` and `last_part_range_omitted` are no longer detected.
- The fault tests were not run.

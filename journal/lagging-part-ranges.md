# Lagging part ranges

## Problem

0.6.0 requested any lagging part range from a second replica. Under mere load that released rows twice, in 25 runs of a wave on 40 hosts, so [offloading](scan-offloading.md)
replaced it. But offloading moves neither a started task nor the sending, and [one degraded node](bugs/degraded_replica_delayed_part_ranges.md) then delayed a small analysis by 4 to 17 s.

## Options

| Option | Verdict |
|---|---|
| Restore the escrow's timer | Not built. A queue of 5 to 15 s looks the same to it |
| The escrow compares rates, and nothing else | Not built. A queued stream has a rate of zero, and a replica that misses its scan cache is far slower than those that hit |
| The node reports itself impaired when its paced rate or CPU share is low | Not built. It does not know what rate is normal, and all its other work would move too |
| Offload started tasks | Not built. It does nothing for a slow link |
| **The escrow compares rates, and the node rules out load** | Chosen. Each knows one half |

## Design

- 0.6 s after half of an owner's ranges are complete, the escrow looks for one with under a fifth of the lowest of their rates. A host that is half as fast never qualifies.
- It then calls `CheckSlowStream` at that node, repeatedly. The node confirms a degraded link if all of these hold:
  - A stream of the caller is writing, or waits for a slot of the link. One that waits for a scanner or the ledger does not qualify.
  - In 8 of the pacer's last 10 intervals (0.5 s), the link was congested or a write waited for its paced time. An overdue write waits for a core, and does not count.
  - All streams together delivered under half of the rate of one sibling's stream, which the request states, and under 25 MB/s.
    Half rather than a fifth, since concurrent runs slow the siblings too. The cap protects a full link of 1 Gbit/s beside a faster one.
- Otherwise it confirms only if all of these hold:
  - At most three streams have overlapped the caller's, including that one. Ended streams count unless they took under 0.1 s, since the last stream of a queue runs alone.
  - A stream holds a scanner or a slot of the link, so the wait is not for the ledger.
  - For 0.25 s, no worker uses a quarter of a core, and all use less than one. That excludes cache misses, skewed ranges and the node's own jobs.
- A degraded stream cannot lead the race, so the new one survives its start. The degraded one is dropped when the new one has more bytes.
- The reply is one bit, and false for a caller without a stream. By varying the stated rate, a caller can learn a degraded link's total rate.
- The second request takes no token of the hedge budget, which applies only to silence. Each range is repeated for a lag at most once.

## Measurements

An owner with three nodes, on three cores of a shared machine. Each cell is one session. The first two columns are from the test that found the bug.

| Seconds for each analysis | 0.6.0 | Offloading alone | With the check |
|---|---|---|---|
| 58 MB, one link at 10 Mbit/s (healthy: 0.5) | 1.7, 1.5, 1.5, 1.5 | 17.4, 12.2, 12.3, 17.4 | 1.5, 1.6, 1.6, 1.6 |
| 4.5 million rows, one node's scanners at 5% (healthy: 0.8) | 2.0, 0.8, 2.0, 1.9, 0.8 | 4.8, 4.7, 5.3, 4.7, 4.7 | 1.7, 1.8, 0.9, 1.8, 1.7 |

In one run of `bench.unequal_replicas`, whose slow node is saturated, no stream was aborted. The median run took 8.9 s and the last 13.7 s, against 8.8 and 12.9 s in an earlier run without the check.

The first version only counted streams, and [they accumulate on a degraded link](bugs/degraded_link_hidden_by_its_streams.md).

## Limits

- A node with slow scanners counts as loaded, and keeps its ranges, if over three streams overlap or its workers are busy. So does one whose link drops packets without delaying them, which the pacer does not see.
- A node of 0.6.0 always keeps its ranges.
- A slowdown below a factor of five is left to offloading.
- As in 0.6.0, an input with one range, a large input and the buckets of a run in stages are not requested again for a lag.

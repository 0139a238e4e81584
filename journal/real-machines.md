# Runs on separate machines

T1 to T9 are [the targets of release 0.3.0](README.md#names).

One machine cannot show a lost sync, a saturated link or a wide-area round trip. These runs used up
to 210 virtual machines. [Fault testing](fault-testing.md) has the later power-loss run.

## Conditions

- Each node had a machine of 2 cores, 8 GB and about 24 GB of free disk. The escrow of the 50 GB joins
  had 4 cores and 16 GB per machine.
- The round trip was 30 ms between sites and 2 to 3 ms within one. With more than 8 banks, the banks
  shared 8 sites, so about one pair in ten had no wide-area delay. The clients ran on 8-core machines in
  the site of `bank_01`, so most client calls also paid 30 ms.
- Links were capped at 1 Gbit/s per node, except in the power-loss runs and while data was loaded.
- Traffic went through tunnels that use the machines' own cores, with an MTU of 60,000 bytes.
  Processor speed differs by up to a factor of 2 between machines. An fsync took under 1 ms.
- CPU cost was not measured.

Alliances were created with `consentry cluster prepare` and started with `cluster start-host`
([local alliance](../docs/local-alliance.md)).

## 40 banks of 5 machines

Commit 9ad31e2 at scale 0.1: mean inputs of 16 MB, 330 MB and 3.3 GB. Reuse was on, and appends and
revocations ran throughout. Capacity was 55.7 analyses a second (at 50d8a18), so passes ran at 28.

```sh
python -m bench run --alliance DIR --scale 0.1 --rate 28 --seconds 50 --wave 0 --warm-up 60
python -m bench run --alliance DIR --scale 0.1 --rate 1 --seconds 0 --wave 300 --warm-up 60
python -m bench pause DIR --pause-fraction 0.006 --seconds 250    # On every host, for the faults
```

For the faults, one machine at a time was also cut off from all others, for 5 s in every 6.5 s. Together
that is 1% of the nodes on average; the paused share was not sampled. Each pass had new arrivals. The
first followed a restart and 1,300 warm-up analyses. **All 8,413 analyses were delivered**, and every
result equalled pooled DuckDB's.

| Pass, in order | Analyses | Small p50 | Small p99 | Medium p99 | Slowest of 27 to 30 large | Slowest revocation |
|---|--:|--:|--:|--:|--:|--:|
| No faults | 1,472 | 0.435 s | 1.86 s | 2.63 s | 9.43 s | 0.16 s |
| Faults | 1,380 | 0.450 s | 1.21 s | 1.81 s | 11.0 s | 0.92 s |
| Faults | 1,383 | 0.499 s | 1.34 s | 1.83 s | 8.82 s | 0.36 s |
| Faults | 1,399 | 0.545 s | 1.50 s | 2.18 s | 4.96 s | 0.25 s |
| No faults | 1,417 | 0.470 s | 0.98 s | 1.42 s | 4.90 s | 0.17 s |
| No faults | 1,362 | 0.481 s | 1.08 s | 1.29 s | 5.08 s | 0.15 s |
| **Median with faults, over median without** | | 1.06 | **1.24** | **1.29** | **1.74** | |

The large class's ratio is above 1.5, but it compares maxima that vary by a factor of 2 under either
condition. The small median rose with each pass under faults, and did not return to its first value.
A guess is that callers moved to colder nodes and stayed there.

**Small analyses wait at the escrow.** In each pass with faults, the three slowest small analyses had
the same escrow, and waited 1.4 to 2.6 s between approval and result. The first pass without faults
shows the same wait. A large job on that escrow's two cores would explain it; that was not confirmed.
It is why the small p99 misses the guide of 1 s.

Three waves of 300 ran under the same faults. All 900 were delivered, in 7.96, 6.72 and 7.96 s, with
small medians of 4.0 to 4.6 s. Eight of their nine slowest small analyses had `bank_04` as their escrow.

### Release 0.3.0

The same commands ran at 93be7fa, with passes of 36 s in the order: one without faults, three with, the waves, two without. One
machine was cut off for 9 s in every 11. [The figures of 0.3.0](figures-0.3.0.md#real-machines) include these. T1's ratios between
the median passes are 0.86, 1.00 and 0.44, so the faults are lost in the spread.

**The wait at the escrow remains,** although [long jobs now spread](escrow-slots.md#long-jobs-on-one-node). In five of six passes
the three slowest small analyses shared an escrow, and waited there for 0.8 to 2.2 s. The slowest large analyses without
faults took 11 to 15 s, against 5 to 9 s above; the cause was not examined. On machines of 8 cores (below) the small p99 was 0.73 s.

The 50 GB self-join released 5.3 to 5.6 GB, and the join to accounts 4.0 to 4.3, which is a quarter to a third less than before
[byte planes](large-streams.md). Two of the three self-joins chose ten partitions. Three of the six runs sampled twice.

## 1,000 nodes

200 banks of 5 nodes on the same 200 machines, five nodes of different banks on each. The commit and
rate were the same, and `--scale 0.1226` gave the same mean input. The warm-up was 3,360 analyses, up to
128 at a time, of which two were still refused as overloaded after 30 s. There were no faults.

| Pass | Delivered | Small p50 | Small p99 | Medium p99 | Slowest large |
|---|--:|--:|--:|--:|--:|
| First | 1,404 of 1,404 | 0.663 s | 4.62 s | 5.05 s | 20.9 s |
| Second | 1,412 of 1,412 | 0.633 s | 1.62 s | 2.48 s | 5.94 s |
| Wave | 300 of 300, in 8.65 s | 4.91 s | 8.60 s | 8.59 s | 5.86 s |

The small p99 is 1.5 and 4.3 times the median of 200 nodes, so T8 is missed here. The slowest again
shared one escrow in each pass, and waited there for up to 5.5 s. The median is 1.35 to 1.4 times as
high too. The comparison is not like for like. Five nodes shared each pair of cores. And by mistake they
had the limits of the 32-core machine on which the alliance was prepared (32 threads and 6 jobs each),
while a node that is alone on its host sizes itself.

### With the right limits

`start-host` now sizes nodes to its own machine. The repeat, at 147f7ac, used 40 machines of 8 cores in 8 sites, since 200 were
not available. Each held 25 nodes of different banks, with 8 threads, 2 jobs and 4.2 GB each. The 200-node alliance ran
on the same machines, at the same rate. Its faults were pauses of 0.6% of nodes, and one machine cut off for 7 s.

| Nodes | Pass | Delivered | Small p50 | Small p99 | Medium p99 | Slowest large |
|---|---|--:|--:|--:|--:|--:|
| 200 | No faults | 1,110 of 1,110 | 0.421 s | 0.727 s | 0.869 s | 5.43 s |
| 200 | Faults | 1,241 of 1,241 | 0.440 s | 0.813 s | 1.01 s | 5.85 s |
| 1,000 | First | 819 of 819 | 0.440 s | 0.806 s | 1.16 s | 3.48 s |
| 1,000 | Second | 780 of 780 | 0.453 s | 0.706 s | 0.969 s | 3.54 s |
| 1,000 | Third | 851 of 851 | 0.431 s | 0.776 s | 1.08 s | 2.90 s |

The median pass has 1.07 times the small p99 of 200 nodes and 1.24 times the medium one, against a single reference pass.
Waves of 300 took 3.8, 6.2 and 3.3 s on 200 nodes with faults, and 3.7, 3.4 and 9.1 s on 1,000, and all were delivered. The
machines and the code changed too, so this does not show how much the wrong limits had cost.

## 50 GB over 25 banks

568 million transactions, or 50 GB as Arrow and 22 GB as Parquet. `bank_26` was the escrow, in a site
with no owner; at ce1f26a all owners shared one site. The largest bank took 4.6 minutes to generate and load its share.

```sh
consentry cluster prepare DIR --hosts hosts.txt --banks 26 --nodes-per-bank 5 --synthetic-rows 22168200
python -m bench t4 --alliance DIR --escrow bank_26 --join self --check-windows 18    # Also --join accounts
```

| Join | Commit | Seconds, from the cold first run on | Released GB |
|---|---|---|---|
| Self-join | fd32301 | Did not finish: 8.2 GB staged on one node, then the spill filled its disk | |
| | ce1f26a, [partitioned](partitioned-joins.md) | 43.3, 39.2 | 7.23, 7.27 |
| | 50d8a18 | **41.7, 36.6, 37.3** | 7.24, 7.55, 7.73 |
| To accounts | 7cd21f3 | 114, on one node and repeated by a second | 14.3 |
| | ce1f26a, partitioned | 30.0, 38.9 | 6.03, 6.85 |
| | 50d8a18 | **25.6, 25.2, 25.7** | 6.10, 6.09, 5.85 |

Every result was correct. Samples every 4 s showed at most 8.9 GB of memory in use on an escrow machine,
and 1.4 GB of disk (at ce1f26a). Each of the five ran one partition. The six runs at 50d8a18 logged no moved partition.

The self-join at ce1f26a spent 3 s on the abandoned first attempt, 16 s on the transfer at 95 MB/s per
node, and 20 s on the computation. The first 12 s of that were 70 to 85% system time, while memory grew
to 8 GB. Transfer and computation do not overlap, since each node has only one partition.

### Why one run released 14% more

The 38.9 s run released 0.82 GB more than its twin, and its logs were not kept. The benchmark now attributes the released bytes.
At 147f7ac, with the owners on 35 machines of 8 cores and no faults, every result was correct:

| Join | Seconds | Released GB | Attempts beyond the 5 partitions | Their GB | Incomplete streams of partitions, GB |
|---|--:|--:|--:|--:|--:|
| Self-join | 37.2 | 7.15 | 1 | 0.30 | 0.03 |
| | 29.1 | 7.35 | 1 | 0.39 | 0.13 |
| | 28.9 | 7.70 | 2 | 0.74 | 0.13 |
| To accounts | 23.0 | 6.10 | 2 | 0.63 | 0.15 |
| | 22.0 | 6.40 | 3 | 0.89 | 0.19 |
| | 29.1 | 6.20 | 2 | 0.71 | 0.17 |

**The abandoned first attempt, which samples the input size, often runs two or three times,** at about 0.3 GB each and without a
log line. Hedged streams add up to 0.2 GB. Together they varied by 0.75 GB here, so they are the likeliest cause. Why the attempt is
repeated was not traced; a guess is the driver's hedge while the link is saturated. Two other causes remain possible for that run:

- A repeated partition, the first guess, adds about 1.1 GB and 12 s. None of eighteen later runs showed one.
- Ten partitions instead of five. A simulation of the size estimate gave 3.3 to 5.5 GB per partition for a true 4.4, and
  13% of its runs exceeded the limit of 4.7. But five more broadcasts of the accounts add only about 0.34 GB.

## Before partitioning: two faults

At commits fd32301 to 7cd21f3, one escrow node ran the whole join. A self-join of 16.7 GB took 106 s,
and one of 25 GB filled the disk.

### A saturated link made every escrow node repeat the job

Within 35 s, all five escrow nodes were staging the same 8.2 GB. The job opened all its streams at
once, the link dropped packets (TLS handshakes timed out too), and the driver took the node for
silent. It hedged to the next node, which then did the same.

1. *Bound the streams.* With at most 12 large pulls at a time, the link was still full, and all five
   nodes still repeated the job, about 5 s apart. That guess was wrong, or not enough.
2. *Require a continuous silence.* `confirm_silence` waited for silence, slept, and waited again
   without a limit, so any two late pongs during a long transfer confirmed it. It now rechecks
   throughout the confirmation time, and starts again when the peer has answered. With both changes,
   one node ran the 16.7 GB job, but **two** ran the 50 GB join with accounts, which released 14.3 GB.
   The second began within about 5 s, when the confirmation time is still short. So duplication is
   reduced, not removed. The second change was not measured without the first.

Regression test: `tests/simulation/test_silence.py`. A [record of each large job](partitioned-joins.md)
has since removed the duplication.

### A job that filled every disk was retried without end

A full disk was reported as a retryable failure, so the driver tried all nodes again and again. The
run stayed `running` with no message, and the owners' audit logs showed 116 GB released after five
minutes. It would have continued until the contract expired. A node whose disk could not hold the
computation is now not asked again by that driver, and the run is refused once that holds for all
escrow nodes. This was tested in the simulator only
(`test_run_is_refused_when_no_escrow_disk_holds_the_job`).

A disk that fills during staging is now treated in the same way.

## Power loss and partitions

Five banks of five machines, one site per bank, commit fd32301:

```sh
python -m tests.faults --alliance DIR --duration 300 --rate 5 --seed 1 --clock-skew 0.05
python -m tests.faults --check history.jsonl --clock-skew 0.05 --outage bank_03:... --outage bank_04:...
```

Faults were injected from outside:

- 20 power losses, which drop unsynced writes: single nodes, two nodes of one bank, nodes that were
  also cut off, and all five nodes of `bank_03` within 2 s. `cluster start-node` followed after 3 to
  17 s.
- 5 partitions of 12 to 15 s: two of them one-way, and one around all of `bank_04`.
- 5 pauses of 10 to 15 s.

| Promise | Verdict | Evidence |
|---|---|---|
| P1 | valid | 3,353 release records, 124 reuses |
| P2 | valid | 281 acknowledged revocations, 735 fetches after an acknowledgment |
| P3 | valid | 491 officer decisions, 295 reads of a revocation, 2,988 used approvals |
| P4 | valid | 1,042 results compared with pooled DuckDB, 656 repeated fetches |
| P5 | valid | 113 calls during the 2 whole-bank outages |

Of 1,442 analyses, 888 were approvable and outside an outage, and all 888 were delivered: median
0.52 s, p99 2.10 s, maximum 2.88 s. Traffic is not observed in this mode, so P1 and P2 rest on audit
trails and client calls. The end of `bank_03`'s outage was not measured, and was given to the checker
as 5 s after its last restart.

**The first run had no verdict.** `cluster start-node` replaced `cluster.json` without a sync, so a
second power loss truncated it, and three nodes could not be started again. It is now synced. That
run also showed the price of distrusting a restarted disk: after `bank_03` lost power, four nodes
restarted and stayed `recovering`, because the fifth never came back. The bank served nothing for
the rest of the run.

## Earlier figures

At commits 9f46ea7 and 7cd21f3, scale 0.02 and 15 analyses a second, in passes of about 600 analyses, the
small p99 was 0.92 and 0.74 s without faults, 1.02 and 1.01 s with pauses, and 1.32 s on 1,000 nodes. A
wave took 8.6 s. The current runs have five times the data at nearly twice the rate, so they do not
compare with these. `bench pause` then began with a pause on each host, which would have stopped all 200
nodes at once. It now starts at a random offset.

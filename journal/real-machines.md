# Runs on separate machines

One machine cannot show a lost sync, a saturated link or a wide-area round trip. These runs used up
to 200 virtual machines, and found two faults in the product and two in its test tools.

## Conditions

- Each node had a machine of 2 cores, 8 GB and about 24 GB of free disk. One bank had 4 cores and
  16 GB per machine, and one had 8 cores and 32 GB.
- The round trip was 30 ms between sites and about 3 ms within one. With more than 8 banks, the banks
  shared 8 sites, so about one pair in ten had no wide-area delay. All clients ran on one machine in
  the site of `bank_01`, so most client calls also paid 30 ms.
- Links were capped at 1 Gbit/s per node, except in the fault runs and while the 50 GB were loaded.
- Traffic went through tunnels that use the machines' own cores, with an MTU of 60,000 bytes.
  Processor speed differs by up to a factor of 2 between machines. An fsync took under 1 ms.
- Every figure is from a single run unless two are shown. CPU cost was not measured.

Alliances were created with `consentry cluster prepare` and started with `cluster start-host`
([local alliance](../docs/local-alliance.md)).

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

## 40 banks of 5 machines

Commit 9f46ea7 with the bound on large pulls that is described below. The scale was 0.02, so the mean
inputs were 3.3 MB, 66 MB and 730 MB. Appends and revocations ran throughout. Every analysis was
delivered, and every result equalled pooled DuckDB's.

```sh
python -m bench t1 --alliance DIR --rate 15 --seconds 40 --pause-fraction 0 --warm-up 100 --seed 1
python -m bench pause DIR --seconds 175    # On every host, while the first command runs again
```

With `--pause-fraction 0`, `t1` runs the same 592 arrivals twice without reuse, which gives two passes
per condition. Sampled once a second, 0 to 6 of the 200 nodes were paused, and about 2 on average.

| Class (count) | p50 | p99 | p50 with pauses | p99 with pauses | p99 ratio |
|---|---|---|---|---|---|
| Small (474) | 0.506, 0.495 s | 0.917, 0.735 s | 0.528, 0.536 s | 1.02, 1.01 s | 1.11, 1.37 |
| Medium (106) | 0.552, 0.513 s | 0.986, 0.851 s | 0.552, 0.554 s | 0.984, 0.827 s | 1.00, 0.97 |
| Large (12) | 0.925, 0.565 s | 2.41, 1.83 s | 0.622, 0.699 s | 1.73, 1.77 s | 0.72, 0.97 |

The passes with pauses came later, on a warmer alliance, which favours them. The large class's p99 is
its maximum. The slowest of the 113 revocations took 0.20 s.

| `bench run --wave 300` | Delivered | Wall time | Small p50 | Small p99 |
|---|---|---|---|---|
| No faults, seed 7 | 300 | 8.61 s | 5.43 s | 8.35 s |
| 1 to 4 nodes paused, seed 8 | 300 | 8.55 s | 4.86 s | 8.18 s |

The first wave overlapped the 25 GB join below, on the same machines.

The 5 s of arrivals before the second wave were worse than any pass above: small p99 2.79 s of 61,
and medium p50 1.15 s. They had reuse on, 30 warm-up analyses, and 2 to 5 nodes paused. The cause was
not investigated.

`bench pause` began with a pause on each host. With one node per host, that would have stopped all 200
at once. It now starts at a random offset.

## 50 GB over 25 banks

`cluster prepare --banks 25 --nodes-per-bank 5 --synthetic-rows 22730000` gives 568 million
transactions, or 50 GB as Arrow. The escrow was the bank with 4 cores and 16 GB per node.

`bench t4` needs all Parquet files and a pooled join on one machine, which did not fit its disk. Its
self-join (`LARGE_JOIN`) was therefore submitted through the client, with a date filter for the
smaller sizes. Pairs lie within one hour, so the reference was computed by DuckDB in three-day windows
and summed.

| Query | Input | Commit | Outcome |
|---|---|---|---|
| Self-join | 50 GB | fd32301 | **Did not finish.** 8.2 GB staged in 75 s, then the spill filled the other 15.5 GB |
| Self-join | 25 GB | 9f46ea7 | **Did not finish.** 4.0 GB staged, then the spill filled the other 19.6 GB |
| Self-join | 16.7 GB | 7cd21f3 | Correct in 106 s: about 25 s of staging at the link's rate, then the join. Peak 16 GB of disk and 11 GB of memory |
| Transactions joined to accounts | 50 GB | 7cd21f3 | Correct in 114 s: about 55 s of staging (6.5 GB), then the join in under 4 GB of memory. Pooled DuckDB took 23 s on 8 cores |

The last query joins every transaction to its payee's account, out of about 28 million, and aggregates
expressions over both sides by channel and country. It has no filter, and all 568,261,973 transactions
matched. It misses the target of 60 s; staging alone takes nearly that long on this link. One or two
machines of the 203 had been lost by then, unplanned.

The self-join needs about as much disk as its input's Arrow size, so 50 GB would need about 50 GB on
the escrow node. Whether it then completes within 16 GB of memory is not shown. Memory in use was at
most about 12 GB in the samples. In the first run only the escrow's site had capped links.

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

Regression test: `tests/simulation/test_silence.py`.

### A job that filled every disk was retried without end

A full disk was reported as a retryable failure, so the driver tried all nodes again and again. The
run stayed `running` with no message, and the owners' audit logs showed 116 GB released after five
minutes. It would have continued until the contract expired. A node whose disk could not hold the
computation is now not asked again by that driver, and the run is refused once that holds for all
escrow nodes. This was tested in the simulator only
(`test_run_is_refused_when_no_escrow_disk_holds_the_job`).

A disk that fills during staging, before the computation starts, is not covered by this change.

## 1,000 nodes

200 banks of 5 nodes on the same 200 machines, five nodes of different banks on each, commit 7cd21f3.
All 1,000 were serving when first polled, within 25 s of the start. One machine was then lost,
unplanned, so 995 nodes ran the load.

```sh
python -m bench run --alliance DIR --rate 15 --seconds 40 --wave 300 --seed 1
```

| Class | Count | p50 | p99 | Count in the wave | p50 | p99 |
|---|---|---|---|---|---|---|
| Small | 503 | 0.788 s | 1.32 s | 240 | 5.58 s | 8.99 s |
| Medium | 114 | 0.906 s | 1.37 s | 53 | 4.90 s | 8.09 s |
| Large | 12 | 0.888 s | 1.59 s | 7 | 8.09 s | 9.62 s |

All 929 were delivered and equalled pooled DuckDB's results. The wave took 9.63 s. The small p99 is 1.4
to 1.8 times that of 200 nodes without faults, against a target of 1.25, though the commit, the arrivals
and the reuse setting differ. A likely cause, not profiled, is that 300 warm-up analyses leave most
connections between 200 banks unopened, and a new one costs several round trips.

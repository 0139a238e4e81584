# Placement and admission at the escrow

## Problem

At full size, hosts were 20% busy while small analyses waited two minutes. Default escrows came from 8 members, runs
met on one node until it was full, and every job with a large estimate queued for one of two transfers. This entry
replaces the slots of [escrow-slots.md](escrow-slots.md), and the pool of 8 of [overload.md](overload.md).

All figures below are from one 32-core machine that other work kept at a load average of 40 to 260. They show CPU time
and process counts well, and latency poorly.

## Admission

| Option | Verdict |
|---|---|
| One queue for memory and workers, smallest first | Rejected: without preemption, a small job still waits for a running large one |
| Demote a large job's worker when it starts | Rejected: a demoted worker cannot be reused, so each task would pay for a fork and its page faults |
| **Two worker pools, the large jobs' at niceness 15** | Chosen. Only large jobs queue for disk and memory |
| Move a job to an overrun pool after 1 s, against two runaway analysts | Not built: it needs a bound per analyst over both pools |
| **Exempt the two largest shares instead of one** | Chosen. At most three times `job_count` small workers run |
| Exempt a share of the large jobs' memory too | Rejected: the limits would add up to 1.5 times the node's memory |

So an endless query whose inputs take all of that memory still blocks the node's other large jobs, until it is cancelled or
reaches its time limit. It counts as four jobs in the load, so new runs prefer other nodes.

Beside 12 endless queries (`python -m bench.runaways endless`), a colleague's median was 107, 96 and 81 ms before, and 109, 113 and
110 ms after. The runaways now spread, and had 6 workers instead of 4.

## Placement

| Option | Verdict |
|---|---|
| Send the contract, and let a busy node refuse it (0.3.0) | Each hop costs a round trip and shows the contract to another escrow |
| Probe two nodes directly | Not built: it sees 2 nodes instead of 10, and most of them are cold |
| Probe two escrows always | The loser counts a job that never comes, and an idle alliance pays for a second probe |
| Probe the second unless the first is idle | Built first, and wrong. Both counted each probe, so their levels rose together and the first won every tie: 32 of 36 runs |
| **Probe the second only if the first is busy, and split ties by the run id** | Chosen |

One node of an escrow answers its probes and counts each answer as a job for a second. In the simulator, 36 simultaneous runs
on two escrows of three nodes gave, over five seeds:

| Answers count as jobs | Jobs on the busiest node (6 is even) | Nodes used |
|---|---|---|
| No | 23, 20, 14, 21, 15 | 2 to 5 |
| Yes | 7, 9, 10, 8, 8 | 6 |

A run's node is no longer a function of its contract, so a second driver could start a second job and release everything
again. Its probe therefore asks whether the escrow already has the run.

Approvers used to spread only when their event loop was busy. That never happens when the scanners or the link are the
bottleneck, and a gateway with one run in a wave learns it too late. A probe's level now triggers it. The node of each approver then depends
on the escrow node, which so keeps one connection per member.

The gateway's window now starts to limit after 3 s of slow approvals. This admits 3 s more of a lasting overload, which was not measured.

## What spreading costs

| Measure | Before | After |
|---|--:|--:|
| 25-bank tiny analysis, 26 banks of 3 nodes, median of 60 (ms) | 175, 213, 146 | 143, 148, 153 |
| Its CPU time in nodes (ms) | 560, 554, 552 | 554, 527, 495 |
| Idle node, proportional set size (MB) | 20.0 | 19.7 |
| 60 analyses at once on 200 cold nodes, scale 0.01: processes started | 547 | 1,047 |
| Their CPU time in workers (s) | 69 | 74 |
| Then one analysis a second for 60 s: CPU time (s) | 116 | 128 |
| Its small p50 and p99 (s) | 0.50, 2.4 | 0.34, 1.7 |
| Wave of 100, 200 nodes, scale 0.1: small p50 and p99 (s) | 16.9, 38.4 | 18.0, 33.7 |
| Its CPU time (s) | 578 | 543 |

The last six rows are one run each, and the wave ran with the first rule for the second probe. One machine is bound by its CPU, so
placement cannot gain there, and the changes were not timed one by one. That wave shows only that the escrows' queues are gone:
a small analysis spent 0.13 s in them, and 8.1 s in `transfer`, while the owners' scanner queues added up to 1,814 s.

## Planning

The guess was that each new literal costs a plan. Parameter values are not part of a plan's key, and a member's nodes share
plans through the ledger, so only literals written into the SQL do. In waves of 40 on 50 nodes at scale 0.01:

| CPU seconds | Nodes | Scanners | Planners | Compute | Streams |
|---|--:|--:|--:|--:|--:|
| First wave, which started 48 planners | 18.7 | 12.7 | 7.7 | 3.5 | 3.9 |
| Second wave, with new parameter values | 17.0 | 11.6 | 2.3 | 3.8 | 3.1 |

Plans are not shared across written literals. A literal's value decides its type, constant folding and which filters imply
others, so a substituted plan would need the same checks as a new one. A sampled profile of the nodes was flat: no function of ours had over 3% by itself.

## A saturated machine in a burst

The level *saturated* first ranked after *full*, the highest level of load. On 40 hosts with four trusted escrows, a wave of 300 then
went to two of them: 161 and 128 runs, against 8 and 3. Two large analyses timed out. The other two escrows were idle, but their load
average still showed the previous wave, and a wave is placed within two seconds. The first guess, a preference for retained inputs, was wrong.

An escrow with long queues now also answers *saturated*, with their length within a factor of 1.4. In the simulator, a burst of 90 runs
over two escrows, one of them saturated, went 0 and 90 before, and 53 and 37 after.

## One round trip less

Every run paid a round trip for its probe, and each probe of a busy escrow asked all its nodes for their load: 3.2 probes and 12
such calls per analysis in a wave of 80.

| Option | Verdict |
|---|---|
| Drivers choose from loads on heartbeats, without any probe | Not built. An idle gateway has no heartbeats, and all drivers of a burst would see the same loads: the first row of the table of 36 runs above |
| The first node forwards the job to a less loaded one | Not built: its failure would then cost every job that it had forwarded |
| **The first probe carries the contract, and an unloaded node runs it at once** | Chosen. A declined request costs what the probe did. The first escrow may now see a contract that it does not run |

Probes remain for a second or third escrow, and for a driver that must find an existing job. Within an escrow, pongs and heartbeats carry the load.

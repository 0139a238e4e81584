# Expedited callbacks: built and rejected

## Problem

At a sustained peak on 40 hosts, an iteration of the largest bank's event loops took 30 to 160 ms. One-row appends took up to 28 s (target: 2 s), and revocations up to 6 s (target: 1 s). **Both targets are still missed.**

## Where the time goes

Requests were traced on one machine, on nodes whose iterations took about 0.1 s. The counts are durations divided by that.

| | Iterations |
|---|--:|
| A ledger exchange | 3 to 4 |
| A file operation in a thread | 1 to 2 |
| An append: listing; upload; load | About 11; 50; 42 |
| A revocation | About 50 |

About 100 iterations at 160 ms are 16 s. The traces showed these further waits, none of which was measured by itself on 40 hosts:

- The client repeats a slow upload or load at other nodes. The copies compete for the catalog, and a discarded upload costs three more exchanges.
- A token's lease of 2 s expires within a slow request, and each renewal is an exchange.
- The free-space check waits for every node, up to its timeout of 1 s. It took 1.2 to 2.5 s.
- A one-row part's description took 0.3 to 0.9 s in a worker on saturated cores, even beside an idle loop. A merge adds two such calls.
- The listing makes up to one thread hop per table after a change. An upload makes six or more.

## The design

`bench/alternatives/expedited_callbacks.patch` replaces `call_soon` by two queues. Callbacks of revocations, loads, readiness probes and ledger listeners run first. The others run in order, for 4 ms between two polls of the sockets,
or for a share of the time since the previous slice. This costs about 0.6 µs per callback and 3 µs per iteration.

Admission of bucket streams against the measured lag was not built. The guess was that a queue in the loop would cover all kinds of work, and keep the ledger's batches as large as before.

## Measurements

Six banks at scale 0.01 ran small analyses on six cores of a shared machine. Each row is **one run**, and results were not checked. "Slowed" nodes ran a delay in every Python call, so work at fixed rates, such as pings, weighs more than on a real host.
An asterisk marks runs beside a test suite. The slowed and the synthetic loads had three nodes per bank.

| Load on the largest bank | Loop | Slowest append, s | Its slowest revocation, s | Small p99, s | Its nodes' CPU s | Analyses; those whose rows left twice |
|---|---|--:|--:|--:|--:|---|
| 250 synthetic tasks of 0.2 ms per step, and 20 analyses in flight | Standard* | 12.5 | 5.2 | 20 | | 30; 0 |
| | Patch* | **1.7** | **0.57** | 25 | | 30; 0 |
| Five nodes and a busy process on one core, 150 in flight | Standard | 23.5 | 17.4 | 40 | 25 | 207; 5 |
| | First version, with half of the time for ordinary callbacks | 14.5 | 6.6 | 36 | 23 | 199; 1 |
| Slowed, not saturated, 70 in flight | Standard* | 2.5 | 0.35 | 26 | 43 | 85; 0 |
| | Patch* | 1.8 | 0.59 | 28 | 55 | 91; 5 |
| Slowed and saturated, 100 in flight | Standard* | 33 | 29 | 61 | 154 | 117; 11 |
| | First version* | 27 | 19 | 69 | 170 | 114; 7 |
| | Patch, with a fifth* | 30 | 23 | 118 | 236 | 102; 34 |
| | Standard | 37 | 27 | 58 | 141 | 102; 5 |
| | Patch, with a fifth | 36 | 27 | **81** | **202** | 105; 14 |

## Why it is rejected

It works if the backlog is only callbacks, which the synthetic load is by construction. Under saturation by real analyses, the slowest requests gained nothing in the last pair, and the small p99 and the CPU time rose by 40%.
The probable cause, which was not isolated: socket handlers and expedited callbacks take a large share themselves, and prompt answers cause more pings and smaller ledger batches. The slowed nodes exaggerate this, so 40 hosts may differ.

The patch also gives the simulator this order. The simulation tests then passed, except that the mutation `key_filter_omits_stored_keys` ran for minutes and was killed. Its cause was not found. So the order is not shown to be safe.

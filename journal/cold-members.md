# Cold members: why the p99 grows with the alliance

## Problem

At the same load, the small p99 of 1,000 nodes was 1.51 times that of 200 ([targets.md](targets.md)). There was
no profile. The guess was that a rarely used bank starts a planner and a sender, plans a new template, fetches
catalogs and opens connections, all in series.

## Profile

200 banks of 5 nodes on one 32-core machine, before these changes, at a load average of about 24. After 960
small analyses, 287 more arrived at 10 a second. Wrappers in every node logged the start and end of each step.
The median was 149 ms and the p99 311 ms.

| Median ms | Until recorded | Approval | Execution | Delivery | Total |
|---|--:|--:|--:|--:|--:|
| All analyses | 35 | 33 | 48 | 20 | 149 |
| The slowest 5% | **105** | 62 | 85 | 25 | 284 |

| Step | Per analysis | Median ms | Slowest ms |
|---|--:|--:|--:|
| Request for a catalog | 7.81 | 18 | 125 |
| New peer connection | 4.84 | 21 | 120 |
| New data connection | 0.68 | 10 | 88 |
| Plan of a new template, nearly always at an approver | 0.52 | 33 | 122 |
| Parsing a new template at the gateway | 0.35 | 5 | 14 |
| Start of a sender | 0.02 | 23 | 60 |
| Start of a planner | 0 | | |

The slowest analysis, with 24 owners:

| ms | Step |
|---|---|
| 11 to 16 | The gateway parses the SQL |
| 17 to 144 | It connects to the owners and reads their catalogs. Even its own catalog takes 107 ms, since its event loop is busy |
| 153 to 164 | It calls the escrow node |
| 164 to 202 | Approvals and permits |
| 209 to 278 | Streams and the job |
| 281 to 338 | Delivery permits |
| 338 to 354 | It opens a delivery connection to the escrow, and receives the result |

**Most of the guess was wrong.** Hardly any process starts, because workers stay for 120 s. Three of the five
slowest analyses were a rare requester's, whose gateway spent 3 to 5 ms per owner on TLS, in series. The other two
waited 67 and 122 ms for an owner's planner. The warm-up took 38 s, so more workers had survived than would
after hours at this rate. Plans already do not depend on the list of owners, and peer connections never expire.

## Changes

`python -m bench.cold_members` times the first analysis of 14 requesters that have no connection, catalog,
planner or plan, over 24 warm owners. Its second analysis takes 90 to 130 ms on loopback. The table has the median of
each run, with one change removed at a time.

- **Loopback:** commit faabb49, alternately on two otherwise idle 8-core virtual machines per row. Their speed
  varied, so compare within a row.
- **30 ms:** a wrapper delayed the peer connections between members, but not data or client connections. These
  runs shared a machine at a load average of 29 to 130.

| Change | Delivered on loopback, ms: with | Without | At 30 ms: without (with all: 444, 541, 482) |
|---|---|---|---|
| All four | 296, 310, 237, 220 | 371, 355, 289, 271 | 685, 617, 653 |
| Handshakes on threads | 366, 306, 284, 308 | 423, 485, 304, 277 | |
| The node's own root has its own context | 223, 277, 271, 257 | 246, 274, 270, 275 | |
| Connect to the escrow while drafting | 315, 303, 286, 313 | 332, 288, 309, 316 | 606, 879, 720 |
| Overlap catalogs, parsing and planning | 387, 184, 374, 384 | 282, 316, 353, 449 | 511, 497, 539 |

Together they save 55 ms on loopback and 170 ms at 30 ms. The single rows on loopback are within their spread, so
the first two were also timed in isolation: a new process connects to 24 members at once. Medians of 11, three runs:

| | Wall ms | Client's CPU ms | Servers' CPU ms |
|---|---|---|---|
| Before | 53, 48, 52 | 53, 48, 50 | 76, 76, 76 |
| Own root apart | 46, 43, 46 | 46, 44, 46 | 72, 64, 68 |
| And four threads | 31, 27, 31 | 58, 53, 57 | 66, 64, 65 |

- **The own root.** If a context trusts the issuer of its own certificate, OpenSSL builds that chain in every
  handshake and sends the root too, which the peer must parse. Python cannot set `SSL_MODE_NO_AUTO_CHAIN`.
- **Threads** verify the servers' replies, while more than four handshakes are open. They cost a quarter more CPU,
  and end with the burst. The peer is still identified on the event loop, against the current roster. Adding a
  root to a context holds the GIL, so it stays serial.
- **The escrow.** The run goes to another node than the request for a catalog, and delivery has its own
  connection. Each cost two round trips when it was first needed.
- **Overlap.** Planning starts with the first owner's catalog. If the others differ, that plan is wasted. At 30 ms
  the run was recorded after 174, 196 and 190 ms, instead of 239, 222 and 253.

**On a saturated machine they gain nothing.** Two alliances of 200 banks of one node ran the same arrivals at once,
after only 400 analyses, at a load average of 61 and 71. With the four changes the median was 262 and 181 ms, and
without them 284 and 179. The p99 of about 240 analyses was 1.98 and 1.53 s against 1.58 and 1.40, and nodes used 3.5%
more CPU and 0.2 MB more memory. Threads need free cores. The changes were not compared on 1,000 nodes.

### A catalog's cost grew with the roster

A catalog lists the revoked members, which took two lookups per member of the roster, on each replica. Two
lookups now show that no member was ever revoked. A member that has revoked one still pays, plus one round.
With 200 members of one node, serving a first request, with its handshake, fell from 9.7, 10.0 and 11.1 ms of CPU to
6.2, 6.3 and 7.3. A second gateway's request fell from 4.1, 3.7 and 4.4 ms to 3.4, 3.3 and 3.8.

### An idle alliance imported DuckDB twice in series

The benchmarks hide the largest cold cost, because their nodes share a template that never stops. A node started by
`consentry node run` stops its own after 120 s without a worker, and needs most of a second to start it again. The
owners and the escrow began that only once the gateway had planned.

A gateway that has to start its template now tells them to start theirs. A warm gateway sends nothing, since it
would be only milliseconds ahead of its proposal. The hint holds no part of the contract. With three owners and an
escrow, all just restarted, the first analysis took 0.81, 0.86, 0.93 and 1.05 s instead of 1.66, 1.22, 1.52 and
1.66 s (alternately, load average 42 to 63).

## What failed

| Idea | Result |
|---|---|
| Start two connections per loop iteration, so that the first ones finish early | Slower: 47, 51 and 52 ms against 35, 32 and 36. A guess is that the threads then compete with the event loop for locks |
| Parse and read the own catalog before the burst, so that planning overlaps all of it | Slower: recorded after 169, 171, 171 and 149 ms against 129, 132, 134 and 118. The planner's start is then not overlapped |
| Map DuckDB's code in a new planner with `MADV_POPULATE_READ` | It takes 8 ms and saves 350 of 1,650 page faults. A first plan took 38 to 46 ms against 39 to 48 |
| Plan a larger query in the template | 33 to 40 ms against 39 to 48, but later plans in those runs were faster too, and the faults did not change |

## Not built

- **TLS resumption** helps only a pair that has met before, whose connection is still open.
- **Connecting to every member in advance** would be 40,000 connections among 200 members, at the cost of idle memory.
- **Sending the SQL to the owners while the gateway plans** would hide their 33 ms. But the requester's member must
  approve first, since SQL can name suspects. A warm plan takes 20 ms, of which 9 are DuckDB's, and its profile is flat.

## What remains

A rare requester still pays about 1.2 ms per owner and three round trips for its catalogs, once per pair and boot.
An owner pays one plan per template. Neither can be zero, so a p99 ratio of 1 needs an alliance that has run for long
enough that every pair has met.

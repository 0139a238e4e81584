# What waiting runs cost an owner's nodes

## Problem

With 300 analyses in flight on 40 hosts, about 200 waited for the largest bank, which had about 1,000 open permits. Its node processes were saturated, and revocations took 20 to 65 s.
[Slow revocations repeated themselves](bugs/slow_revocations_repeat_themselves.md), and each repetition listed all open permits and sent a witness to 39 members. Listing had 11% of the profile, and decoding 6%.

The first guess was the client's hedging. The log showed the same node running one revocation again and again, seconds after the acknowledgment. Loads have no such loop: their client holds one call per node.

## Listing the permits

CPU ms of one revocation of an unused contract, for all nodes of a simulated alliance whose owner has three. Each figure is the median of 11, in three alternating runs.

| Change | 100 open permits | 1,000 |
|---|---|---|
| Before | 17.9, 17.5, 17.6 | 69, 74, 73 |
| A replica keeps the open records of a listed group of 32 to 16,384 in memory | 13.1, 13.7, 12.7 | 36, 37, 31 |
| **Also, only a permit whose bytes contain the contract's id is decoded** | 12.3, 13.5, 9.7 | 22, 21, 20 |

The first listing after a start or an idle period still reads SQLite, and took 71 to 80 ms. The replicas still compare all keys and checksums, and other scopes still decode every permit.
A ledger group per contract would make the cost follow the affected permits. It was not built: a node of 0.6.0 stores its permits in the common group, which a revocation would have to list as well.

## Polling

Per analysis there were 366 heartbeats, 318 `ProbeHolder` and 314 probes. A heartbeat should replace the probe, but under load it went to the node that had issued the permit, and only node 0 probes.

| Calls in 60 s for one holder's 100 permits, at three simulated nodes | Heartbeats | `ProbeHolder` | Probes |
|---|--:|--:|--:|
| Before | 36 | 24 | 36 |
| Heartbeats go to node 0 | 11 | 24 | 0 |
| **Also, the turn to sweep a permit of over 10 s depends on its holder** | 12 | 8 | 0 |

A permit's second sweep can come up to 5 s later than before. `RenewSession` is unchanged, since it detects a failed node.

## Together

Three alternating pairs: 6 banks of 5 nodes on **4 cores** of a shared machine, scale 0.005, links of 3 Mbit/s, and 250 small analyses in flight for 35 s. Results were not checked. A profiler ran in the first "after".

| | Before | After |
|---|---|---|
| Largest bank: executions of over 0.5 s per revocation that had one | 7.6, 3.4, 7.7 | 1.5, 1.1, 1.4 |
| Its revocations: median, s | 24, 3.4, 29 | 7.3, 12, 12 |
| The slowest, s | 46, 23, 45 | 25, 25, 23 |
| Its slowest one-row append, s | 33, 25, 36 | 27, 30, 27 |
| Its nodes' CPU s; per second | 70, 50, 70; 0.95, 0.83, 0.94 | 62, 60, 57; 0.92, 0.89, 0.88 |
| Small p99, s | 73, 59, 73 | 66, 66, 64 |
| Probes between members per analysis | 11.7, 6.8, 10.4 | 1.0, 1.1, 1.1 |

The second pair is worse after the change. These runs are far from the target of 1 s: 30 nodes and their workers share four cores, and one ledger round took up to 1.7 s. The changes were not measured on 40 hosts here.

## The rest of the profile

- A readiness probe built the member's key status twice, for a message that it discarded: 0.7% of the profile on 40 hosts, and 2% on one machine. It no longer does. The gain was not timed.
- Signature checks had 3.8%. Over half were at an attempt's first request, which no cache avoids, so the cache was not enlarged.

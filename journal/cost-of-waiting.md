# The cost of waiting, and a collapse

All figures are from 14 banks of 5 nodes at scale 0.0076, on 5 cores of a shared machine with a load average of 45 to 170.

## The collapse

Lookups arrived at 8 a second for 15 s, about twice the capacity. Of the 120, one was delivered within 300 s, and the nodes were still
too busy to answer an audit query. Each lookup had caused 1,562 `FenceAttempts`, 454 `StopAttempts` and 1,018 ledger batches.

The issuers' sweep took a probe that timed out after 3 s for a dead holder, and fenced the live attempt at every owner. Each fence is an expedited
write, and timed out too, so each of 14 issuers repeated it at all nodes of 14 owners.

- A probe now fails only when the failure detector finds its holder silent, or after 30 s. The sweep's fences have that timeout too.
- The holder's heartbeat to each approver names its live attempts, so most probes need no call between members, and no reverse connection.
- For 4 s after a delivery, its gateway reports it as live. The sweep had fenced deliveries whose permits were still returning: 5 to 8 fences per lookup.

With the first two, and other changes such as key indexes, all 120 lookups were delivered in 38 s, and again in 30 s.

Rejected after building it: only the issuing node sweeps, and the others every 30 s. A node forgets at a restart what it has issued, so a backlog stayed open for 30 s instead of 10.

## Messages in a wave

Counters by call site, per analysis of a warm wave of 50, in one run each:

| Message | Before | After | Change |
|---|--:|--:|---|
| Pings of the failure detectors | 46 | 35 | The interval grows by twice the added slack |
| Pings for an escrow's loads | 30 | 7 | Every 2 s instead of 0.5 s |
| Pings of approvers that have not answered | 14 | 6 | A member's other nodes only once the first is later than recent pongs |
| Pings of the isolation check | 14 | 5 | One witness, until it is late |
| Takeover pings | 14 | 4 | Each node asks its predecessor, instead of all earlier nodes |
| Probes of holders | 7 | 0 | Above |
| Ledger batches of copies | 49 | 19 | Callers do not spread over nodes that share a host |

The last change does nothing for members whose nodes have their own hosts. There spreading adds cores and links, so it stays. A catalog could
tell callers that a member is too small to need it, but nothing in a catalog may derive from rows. The scheduling meter also ticks at most every 0.3 s while it is punctual.

Three alternated pairs of runs, with and without these changes. A third of the results were checked. The changes were not timed apart.

| | Before | After |
|---|--:|--:|
| First wave: CPU-s per analysis | 2.50, 2.02, 2.31 | 1.68, 1.22, 1.75 |
| Of the node processes, in total | 50, 39, 46 | 31, 21, 32 |
| Second wave: CPU-s per analysis | 1.62, 1.03, 1.33 | 1.03, 1.00, 1.05 |
| Of the node processes, in total | 36, 21, 28 | 21, 20, 21 |
| Ledger batches per analysis | 217, 184, 207 | 142, 151, 153 |

The gain depends on how long runs wait: the fastest pair of second waves shows almost none.

## The floor of one small analysis

An analysis of 14 owners, alone, costs the node processes about 590 ms, with 200 ledger batches. Its profile is flat:

| Part | ms |
|---|--:|
| Socket reads and writes with TLS, and the loop's wake-ups | About 110 |
| Storing records, on five replicas | 49 |
| The redo log's writes and syncs | 54 |
| Signatures: each owner verifies every permit, at 0.1 ms each with libsodium and 0.2 ms with OpenSSL | 39 |
| The scheduling meter, before the change above | 19 |
| The rest, in functions of at most 1% | About 320 |

An owner needs [four rounds](linger.md#rounds-that-cannot-go) on two peers, which is 112 batches before any copy, and each wakes a process with cold caches.
These changes leave that cost almost as it was, so **0.4 CPU-s for the whole analysis is out of this design's reach.**

A plan costs 24 ms, of which `iter_nodes` is a seventh and the rest is flat. Plans do not depend on the owner list, and `find_hash_keys` ran three
times in 50 analyses, so neither is worth a cache.

## Faults

The first small analysis after each fault, on 5 banks. One run each; without a fault it took 0.1 s.

| Fault | Before | After | Cause |
|---|--:|--:|---|
| An escrow node's data port drops everything | 2.5 s | 2.05, 2.1 s | Each further replica got the longer timeout of a handshake, although no path delivered |
| Gateways are cut off one after another | 5.1, 5.2, 5.5 s | 0.9, 0.9, 0.7 s | For 10 s after one impaired node, the client took the next for load. It now checks whether the first has recovered |
| Gateways are paused one after another, a second apart | Not measured | 2.2 to 3.4 s | Not solved: each silence triples the client's timeout |

A paused, slow or cut-off sender, escrow node or gateway, and hung workers, took at most 1.1 s before these changes.

`confirm_silence` repeated its wait with a timeout of 0.25 s. A peer that had answered, and was silent again within that time, counted as continuously
silent, so `test_saturation` ran jobs twice. It now polls the detector's verdict. The test has 16 seeds instead of 3.

## An escrow that is an owner

Its outage blocks another owner's acknowledgment, because P2 says that no owner releases afterwards, and it may be releasing to itself. Exempting
that release would weaken P2, and was not built. Default escrows list the owners last instead. On 40 hosts, 362 of 375 lookups had run at one of their owners.

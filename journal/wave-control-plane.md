# Approvals and revocations in a wave

## Problem

In a [wave at full size](full-size-results.md), a small analysis spent a mean of 3 to 4.5 s in approval. Revoking 200 flows took
4.6 and 8.8 s, against 0.54 s in release 0.3.0, and appends took up to 14 s.

## Causes

**The approval time was one queue at one node.** Split by requester, the recorded passes show 0.0 to 0.5 s for most banks, and up to
24 s for the largest. Its 62 to 73 runs all enter at its first node, which approves them before any other member sees them. A node handled
[four proposals of a member at a time](overload.md), and each held its slot for two or more ledger rounds. The times came in groups of four, 0.7 to
3 s apart. A run that was 2 s old also lost [delegation](delegated-approval.md), so the slowest gateway made twice the calls.

**Everything on that node waits for its event loop.** A ledger round takes about seven iterations of the coordinator's and the replicas' loops, a
revocation about 40, and an append over ten rounds. An iteration runs all that is ready, so a backlog lengthens every one of them.

A trace of one purpose revocation (10 banks of 5 nodes on 6 cores, scale 0.01, 8.4 s) and the code on its path showed what multiplied that delay:

| Finding | Change |
|---|---|
| The first node had acknowledged after 5.6 s. The client repeats its call every 2 s, and each call began again with the reads, the recording and the witness | A repeated call joins the running request |
| The closer yielded to the loop once per contract before it sent any fence: 200 iterations for 200 flows | It yields once per 128 |
| The reply waited up to 1 s for the report of covered contracts, which reads all unexpired approvals | It waits 0.05 s once the report needs a second page |
| For each run that a revocation ended, its requester listed and decoded all open permits | Runs that end together share one listing |
| A round of a revocation waited for one of two batches in flight, and its frame for the next iteration | Six may be in flight, and urgent frames are written at once |
| A fence made one call per open release | One per sender |
| A starved gateway reports that it is impaired, and so do its peers. The client then repeated each pending fetch at every node: 354 delivery attempts for 100 results | It ignores the report if another node has made one in the last 10 s |
| Up to five nodes of each approver probed the holder of a live attempt every 5 s | One does |

Only the third change was measured by itself (below). The others have tests that count calls or iterations.

## Wrong guesses

- **Planning.** The planners' queues of all 200 nodes added up to 131, 17 and 3 s in three waves, against 950 s of approval for the small analyses alone.
- **Syncs behind the writeback of spool files.** In a 25 s profile of a node of the largest bank, the event loop was in the redo log's write and sync for under 5% of the samples.
- **Saturated links.** In the first half of a wave, two hosts of the largest bank sent mostly 100 to 300 Mbit/s, while their cores were 96% busy.
- **A revocation that waits for workers.** A holder only resets its streams before it answers.

## Where the backlog waits

Without the limit of four, a burst would wait in the event loop itself. `runtime.pacing.Pacer` starts a fixed number of drafts, proposals
and stream requests per iteration instead, and a member may have 64 proposals in progress.

`python -m bench hot-owner --banks 5 --proposals 800` revokes unused purposes while 256 proposals are in flight at one owner. Each row is one run
of 4,000 approvals and 7 to 15 revocations, on 8 cores of a shared machine, with 0.1 s between revocations and the benchmark's other phases shortened.

| Limit | Waits 1 s for the report | Approvals a second | Revocation: median, slowest |
|---|---|--:|--:|
| Four per member (before) | Yes | 1,175 | 0.26, 0.88 s |
| 64 per member, not paced | Yes | 1,171 | 0.40, 1.19 s |
| 64, two per iteration | Yes | 1,255 | 0.35, 1.26 s |
| 64, not paced | No | 1,240 | 0.28, 0.60 s |
| 64, four per iteration, while the machine's load rose | No | 815 | 0.34, 0.68 s |
| **64, two per iteration** | **No** | **1,291** | **0.24, 0.37 s** |
| 64, one per iteration | No | 1,205 | 0.21, 0.31 s |

Two simultaneous alliances of 10 banks shared 12 cores, and ran three waves of 100 small analyses at scale 0.01. The first was cold.

| Proposals per member | Mean approval, s | Small p99, s | CPU s | Slowest of 1 or 2 single revocations, s |
|---|---|---|---|---|
| 4 | 4.0, 3.3, 2.5 | 22.7, 14.5, 12.4 | 117, 89, 81 | 0.7, 0.3, 0.3 |
| **64** | 2.6, 0.45, 0.60 | 24.2, 14.4, 13.8 | 120, 90, 85 | 3.5, 0.5, 0.9 |

On one saturated machine the wait only moves to later phases, and revocations meet busier loops. Every node there gets a tenth of a core, so no
queue discipline helps much: five purpose revocations in such waves still took 2.6 to 13.7 s at a load average of 350. The gain needs hosts on which the
nodes have priority over the workers. The pacing of drafts and stream requests was not measured by itself.

## On 40 hosts

With the changes above and those of the owners' data path, a small analysis spent a mean of 0.4 to 0.85 s in approval, 0.3 to 0.7 s in planning and
1.0 to 1.2 s in permits. Appends took up to 2 to 5 s. Revoking 200 flows took **1.68, 1.00 and 0.88 s**, against a target of 0.5 s. The node's log divides that:

| Permits | Recording | Closing | Acknowledgment | Rest: connection, token and client |
|--:|--:|--:|--:|--:|
| 197 | 0.13 s | 0.81 s | 0.12 s | 0.62 s |
| 243 | 0.10 s | 0.66 s | 0.02 s | 0.22 s |
| 194 | 0.09 s | 0.58 s | 0.02 s | 0.19 s |

Each time, the last answer came from a node of one of the two largest banks.

**Floor.** The client shares the revoking bank's site. The token, the recording and the acknowledgment are three ledger rounds of about 2 ms. The holders
and the witness are asked at once, which is one round trip of 30 ms, or three over new connections. About 120 calls and 200 closures cost the
coordinator an estimated 40 ms of CPU time. The floor is therefore **0.08 s**, or 0.14 s over new connections. The rest is waiting for busy event loops.

## A second design: fewer iterations

The first design shortens the iterations. The second needs fewer of them:

- A holder cancelled its pulls, and answered once the cancellations had reset their connections, about ten iterations later. By then the other holders' resets
  were arriving at the same node, as an owner. It now resets the connections in the handler, and answers after two.
- An expedited ledger round leaves at once, and its replicas sync it in their handlers: about four iterations instead of seven.
- The closer does not wait for its cancelled tasks to end.

Simultaneous alliances of 10 banks on 20 cores, at a load average of 44 to 107, revoked about 39 flows in each of five waves of 60:

| Design | Revocations, s | A holder's answer: median, 90th percentile, slowest |
|---|---|---|
| First (`bench/alternatives/stop_by_cancellation.patch`) | 2.17, 0.85, 0.34, 0.42, 0.48 | 0.087, 0.37, 0.96 s |
| **Second** | 1.72, 0.71, 0.14, 1.20, 0.53 | 0.082, 0.27, 0.47 s |

The totals do not differ beyond the noise, since those nodes wait for the scheduler more than for their own loops.

**On 40 hosts it gained nothing:** 200 flows took 1.79, 1.19 and 1.08 s, against 1.68, 1.00 and 0.88 s for the first design. Recording took 0.09 to 0.23 s,
closing 0.35 to 0.81 s and the acknowledgment 0.03 to 0.17 s. Other changes to the data path lie between the two runs. So the count of iterations
does not explain the closing time, and its cause is not isolated. Both designs miss the target of 0.5 s, and are slower than release 0.3.0 on its mostly idle hosts.
The second stays only for the shorter tail of the holders' answers in the table.

The witness may be the next limit. Its record needs a round of its own after the recording, and then a round at a peer, and it reached its timeout of 0.5 s at
three nodes that joined a revocation late. Writing that record together with the revocation was not tried.

## A third design: a short time slice

On the largest bank's hosts a node waited for a core almost as long as it ran, although its workers have a higher niceness. Since Linux 6.12, a thread that asks
for a shorter slice preempts others when it wakes. With 0.3 ms, four revocations of 200 flows on 40 hosts took **1.01, 0.59, 0.70 and 0.59 s**. The wave's p99 did not change.

## Lingering is removed

[Lingering](linger.md) delayed a busy coordinator's rounds by up to 0.16 s each, and a run that the largest bank requests has about ten there.
Simultaneous alliances as above, two waves of 60:

| | CPU s | Small p50, s | Mean permits, s | Mean delivery, s |
|---|---|---|---|---|
| With it | 117, 67 | 21.0, 12.1 | 2.7, 2.1 | 2.2, 1.4 |
| **Without** | 114, 66 | 18.2, 11.0 | 1.8, 1.6 | 1.6, 1.3 |

`bench/alternatives/linger.patch` restores it.

## Not built, and kept

- **A plan cache across literal values.** New SQL costs 37 ms of CPU time to draft (24 analyses: 2 ms to find its tables, 18 to bind, 17 to plan; 14 to 94 in
  all), and its profile is flat. The reference analyses pass their values as parameters, so 597 of 601 tuning analyses in three waves had SQL that had
  been seen before. For literals, a cache would have to prove that a plan does not depend on a value, although DuckDB types literals by value and the planner
  compares, folds and merges them. It would gain nothing on this workload.
- **Spreading one client's runs over its member's nodes.** Each further gateway would draft every template again and open its own connections, on the
  busiest hosts. Other members' proposals already spread under load: the largest bank's five nodes received 124, 114, 174, 134 and 140 in five local waves.
- **The early fetch** overlaps the result's storage (17 to 19 ms at full size) and its commit with the delivery permits. That is about 2% of a steady small analysis, and
  **delegation** saves a round trip and a sync, about 3%. Both stay, because a tiny analysis already takes 10% longer than in 0.3.0, and they
  [save it 6 and 12%](ablations.md). Neither was removed on 40 hosts.

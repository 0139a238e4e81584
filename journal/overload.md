# Overload

## The problem

The first wave of 300 analyses on 200 nodes of one 32-core machine collapsed: 165 s, 1,914
CPU-seconds, 36 not delivered, and a load average of 160. Pooled DuckDB needed 7.5 s. Other work was
running on that machine, so the rest of this entry uses an idle 8-core machine at scale 0.02, which is
a harsher test.

## Causes, in the order found

1. **Hedges amplified load.** Every late peer was suspected, and every suspicion sent the same work to
   a cold node: a handshake, a planner, a sender, sometimes a whole second execution. The slack was
   capped at 1 s, and longer delays were ignored as pauses.
2. **Liveness traffic grew with the backlog.** Each slow attempt pinged its peers every 10 ms and sent
   a heartbeat to 25 approvers every second: up to 7,500 heartbeats a second for 300 attempts.
3. **Workers multiplied.** Default escrows spread over 40 members and overflowed to all 200 nodes at
   once, and each started eight receivers: 874 receivers and 289 planners. Forks then timed out, and
   108 nodes answered by starting a private template.
4. **Drivers multiplied.** A false suspicion made the next node take over all of a bank's runs: 862
   drivers finished 550 runs.

## What was tried

| Change | Wave of 300 on 8 cores |
|---|---|
| Timeouts triple for each peer above two that went silent recently; workers at niceness 10 | Worse in a new way: nodes took all the CPU, workers starved, at most 216 of 400 runs finished before it was stopped. Load average 414 |
| Pings slow down with the timeout; one heartbeat per member, shared by attempts; two receivers for small streams; default escrows from 8 members; a short queue before overflow; no private template after a timeout; niceness 5 | 84 receivers, load average 139. Not finished within the 100 s limit, from a cold start |
| The cuts in [control-plane.md](control-plane.md); ledger hedges wait four times the fastest peer's reply time | All 300 delivered in 86 s at 2.1 CPU-seconds each, against 1.0 at a concurrency of 8 |

A wrong step on the way: takeover by silence detection instead of a ping with a timeout. It is
faster, and under load it caused cause 4. The monitor is back to a 5 s ping, and a waiting client
triggers the fast takeover.

After that last run, hedging and takeover were made to confirm a silence for a quarter of the work's
age (nothing under 0.5 s, at most 3 s), because the cost of a false alarm grows with the work that it
repeats. By itself that shortens a wave on 8 cores by 27%; [ablations.md](ablations.md) also splits the rows above.

A member's proposals are also handled four at a time at each node, so that a flood queues behind
itself before any signature is checked.

## Admission by memory

The first version reserved memory before the transfer, from the owners' table size classes. At three
times the stored size a 5 GB join spilled although memory was free, and took 3.1 times pooled DuckDB's
time; at eight times it took 1.57. Either factor made a selective query over a large table queue like
a large join. Staging needs only page cache, so memory is now reserved after it, at four times the
exact Arrow size. The size classes only decide whether a job gives up its slot for one of two large
transfers.

## Three times capacity

Every submission was accepted, and its first steps took the CPU from runs that could have finished. The
limit of 512 running runs per node never applied, and neither did the escrows' queues, since all nodes of
one machine together have far more job slots than cores.

A gateway now has a congestion window. Its signal is the time until all rules have approved a run, which
includes the escrow's queue and does not depend on the size of the job. Above 1 s, the window shrinks to the
run count that would have met that time. A submission waits 1 s for capacity, and then gets `overloaded`.
The node tells its peers, at which the client would retry. Without slow approvals there is no limit.

`python -m bench overload` on 6 cores of a shared machine (8 banks of 3 nodes, 15 s), one run each:

| Version | Throughput over capacity | Retryable answers | p99 of the delivered |
|---|--:|--:|--:|
| No window | 0.48 | 0 | 46.9 s |
| Halved once per round trip; a run counts for at most 5 s | 0.66 and 0.58 | 461 and 391 | 20.6 and 23.5 s |
| Sized from the delay; a run counts for 30 s while unapproved | 0.61 | 893 | 12.4 s |
| With a client backoff of 0.25 to 2 s, and the correction below | 0.71 | 621 | 9.2 s |

The second row leaked: queued runs left the window after 5 s and admitted more. The backlog is now
bounded, but throughput does not hold fully. About 2 s of arrivals are accepted before the first slow
approval is seen, and refused clients retry on the same cores.

A wrong assumption was that only load makes approvals slow. In the simulator, one bank that answered
after 3 s made the window refuse 37 of 60 unrelated runs. A slow approval no longer counts if a run
that started later was approved within 0.25 s, which left 2 of 60.

## Ledger quota

A member could make an owner store contracts and permits without limit. Each node now charges those
bytes to a token bucket of about 1 GB, which refills in a day. A permit is charged to its holder and
requester together, so that a requester cannot use up the quota that an escrow needs for others. A restart
refills the bucket. A `plan/` record is charged to the requester, and left out past the quota.

Fences were first left uncharged, because a revocation must never be refused, so a member could fill
another's disk with fences of invented attempts. They cannot simply be refused either: a real fence may
arrive before the attempt's permit request. A fence is now free if the replica holds a permit, release or
fence of the attempt. Any other is charged to a second bucket, which only that caller's fences use. It holds
over 3 million of them and refills at about 40 a second, and a caller that has emptied it retries.

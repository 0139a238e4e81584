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
repeats. It was not timed by itself. [targets.md](targets.md) has the wave on 32 cores.

A member's proposals are also handled four at a time at each node, so that a flood queues behind
itself before any signature is checked.

## Admission by memory

The first version reserved memory before the transfer, from the owners' table size classes. At three
times the stored size a 5 GB join spilled although memory was free, and took 3.1 times pooled DuckDB's
time; at eight times it took 1.57. Either factor made a selective query over a large table queue like
a large join. Staging needs only page cache, so memory is now reserved after it, at four times the
exact Arrow size. The size classes only decide whether a job gives up its slot for one of two large
transfers.

# The run queue

## The problem

The congestion window of [overload.md](overload.md) served submissions by arrival, and refused them after a wait of 1 s. Clients then
tried every node. At twice the capacity, goodput halved and a light analyst at a flooding bank failed. Runs that had waited for
an officer or an outage bypassed the window, at 200 a second, and stalled everybody.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a run wait? | Recorded, before its first approval | Before it is recorded: each retry costs the client and the node a request |
| What does a refused client do? | Waits for `Retry-After`, at the same node | Trying the next node: that multiplies the limit, and needed hints between nodes |
| How do resumed runs share capacity? | They have a smaller limit of their own | One limit: an analyst's new run would wait behind that analyst's backlog |
| What is a resumed run? | One that has waited for over 3 s | Any retry: a failover would queue behind a backlog |
| What does a silent approver hold? | One of its own four request slots, for at most 5 s | A run's slot: it would block the runs of other approvers |

The rejected options were not built, apart from the first two, which the window used.

## Wrong guesses

- The limit of resumed runs first started at its maximum. Eight gateways then resumed 64 analyses of 25 banks at once, and an unrelated
  analysis took 12.6 s. Starting at two, the slowest took 2.2 s, and the backlog of 200 still took 20 s.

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

## Results

`python -m bench.admission`, with 12 nodes and the clients on 5 cores of a shared machine. One run each. The later version also has
[failover on progress](load-is-not-a-fault.md) and unrelated changes, so the queue's gain was not measured by itself.

| `overload` | Capacity | Goodput | Failures of a light colleague; p50 |
|---|--:|--:|--:|
| Before, 45 s | 31.1/s | 57% | 4 of 22; 26 s |
| After, 90 s | 38.9/s | 92% | 0 of 45; 2.7 s |
| After, 180 s | 40.4/s | 86% | 0 of 90; 2.5 s |

Under overload the clients use half a core instead of a fifth, which explains a part of the loss.

Three later runs, at a load average of 75 to 170, gave 151%, 66% and 150% (the last for 90 s), and no light user failed. Other processes changed the available
cores between the two phases, so these decide nothing. The benchmark now prints the cores that each phase used. In the last run, the nodes delivered 8.7 analyses
per CPU-second in the closed loop and 9.1 under overload, but the offered rate was then only 1.3 times the goodput. A fourth run, of 180 s, gave 123%,
and 10.0 against 9.2 analyses per CPU-second (91%), at 1.6 times the goodput.

| `backlog`, slowest | Same analyst | Another bank | Inbox | Revocation | All 2,000 runs |
|---|--:|--:|--:|--:|--:|
| Before | 22 s | 7.1 s | Failed | Not measured | 39 s |
| After | 0.6 s | 0.6 s | 0.2 s | 0.2 s | 36 s |
| Later, at a load average of 75 | 0.7 s | 0.6 s | 0.4 s | 0.4 s | 47 s |

The inbox took 12 s with the queue alone. It described, one at a time, each contract that had been decided since its listing, and now skips those.

## Bursts

On 40 hosts, one node submitted 73 of a wave's 300 analyses. Its first slow approvals lowered the limit to 8, each run held its slot for 5 s while it waited for
owners, and small analyses waited up to 29 s. The effect of the changes below on such a wave was not measured by itself.

`bench.admission overload --seconds 40`, on four cores of a shared machine, one run each and not alternated:

| A new run frees its slot | Goodput | A light colleague's p50 |
|---|--:|--:|
| After 5 s or at its end (0.6.0) | 87% | 1.1 s |
| As soon as it has its permits | 67% | 2.4 s |
| 1 s later, and the limit falls by at most 0.5 per approval | 80% | 3.4 s |
| After twice the time that its permits took, with that slow decrease, and beside other tests | 64% | 3.5 s |

Wrong guess: that permits end a run's load on the control plane. A tiny run's releases and result cost more than its approvals. So the slot lasts for three times
the delay of the permits, and at most 5 s. That alone does not help a wave whose permits take 2 s, so the slow approvals of the first 96 runs after an idle period
do not lower the limit. This replaced the slow decrease, which also weakened the control of a lasting overload.

That tolerance made an overload metastable. The next table has the same flood at 40 a second, old and new at the same time on two cores each. "Disturbed" adds three
busy processes for the first 15 of 50 s. "Old" is the same commit with both rules switched off.

| Analyses a second | Old | New |
|---|---|---|
| Tolerance for any 96 runs | 15.7, 13.3, 14.0 | 16.1, 14.3, 13.8 |
| The same, disturbed | 11.3 | 5.7, and a light user's p50 of 14 s instead of 2.5 |
| Disturbed, with longer slots under congestion, and no credit for approvals before the escrow's queue | | 3.8; with a tolerance of 64 runs, 10.5, 4.6, 9.6; without the longer slots, 5.7, 9.2 |
| **Disturbed, with the tolerance ending at the ninth run of one escrow** | 8.2, 12.5, 11.0 | 8.5, 12.8, 9.6 |
| Its light users' p50, in seconds | 2.9, 2.2, 2.5 | 3.0, 2.7, 3.4 |

Once approvals take over 5 s, slots expire faster than runs finish, and clients move to nodes whose limits are still high. The unmodified benchmark on two cores gave 6.3, 14.9 and 10.6 with the
first rule, against 10.6, 15.1 and 14.8 for 0.6.0. A flood that spreads over many escrows and meets at one owner still gets the whole tolerance. That case was not measured.

# A burst of submissions

## Problem

In a wave on 40 hosts (`1f296024`), one client submitted 73 analyses at the first node of the largest bank. They took up to 15 s in `planning`
and 8 s in `approval`, which also calls planners. That bank's `planners` queue added up to 286 s.

From the fourth second on, that host's planners used only 0.2 to 0.3 cores, and its node process 0.9. So the queue did not wait for planners'
CPU time. A call held its worker for about 2.6 iterations of a saturated event loop. The pool also never started the lane's second worker, because
it adds one only after the calls ahead have used 0.15 s of CPU time.

## Planner calls

One engine with real workers planned 73 distinct queries at once, while each iteration of its loop blocked for a fixed time. Three runs each on a shared
machine. The first two rows alternated, and the last ran later.

| Design | No delay | 20 ms | 50 ms |
|---|--:|--:|--:|
| Two slots (before) | 1.4 to 2.0 s | 6.6 to 7.0 s | 9.5 to 9.7 s |
| Eight slots (`bench/alternatives/eight_planners.patch`) | 1.6 to 2.2 s | 6.2 to 6.3 s | 8.2 s |
| **Batches of up to 16 calls to one worker** | 1.0 to 1.3 s | 1.6 to 1.8 s | 2.4 to 2.5 s |

Eight slots still shared one worker here. On real nodes they started more, and raised the planners' CPU time from 4.5 to 5.3 s to 5.3 to 7.3 s.
A higher CPU priority was not tried, since the planners were mostly idle.

A call is batched only behind two others of its requester, so a first call [keeps its rank](bugs/batched_burst_delays_other_analysts.md). An error, a failed worker or a call of over 0.5 s ends
the batch, and its other calls run singly. So the limits and the attribution of failures are as before.

## Spreading over the member's nodes

With 8 unanswered submissions at its preferred node, a client sends the next to the node with the fewest, and waits and fetches there. A node that has
failed is left out for 30 s. Fewer submissions stay at one node, whose caches are warm.

Three banks of three nodes ran 73 tuning analyses of one requester at scale 0.002. Each of its nodes shared a core with its workers and a busy loop at
niceness 5. The other six nodes shared a fourth core, which limited the later phases.

| Design | Runs | Submitted: median | Submitted: last | Last one executing | Last one delivered |
|---|--:|--:|--:|--:|--:|
| Before | 6 | 2.0 to 3.5 s | 5.1 to 9.2 s | 9.5 to 12.9 s | 13.2 to 14.9 s |
| Eight slots | 3 | 1.8 to 2.5 s | 3.8 to 5.0 s | 12.0 to 13.4 s | 16.4 to 16.8 s |
| Batches | 2 | 2.5, 2.8 s | 7.4 s | 12.6, 12.9 s | 15.5, 15.6 s |
| Spreading | 2 | 1.5 s | 3.8, 4.3 s | 9.3, 10.7 s | 15.8, 16.4 s |
| **Batches and spreading** | 2 | 1.4, 1.8 s | 3.8, 4.4 s | 6.9, 9.8 s | 9.9, 15.2 s |

Batches gain nothing there: with one core per host, the planner waits for CPU time and not for the loop. No design delivered sooner beyond the noise.

**Cost under lasting overload.** Each gateway has its own run queue. In two runs each of `python -m bench.admission overload --seconds 20`, spreading
raised the median of a light user at another bank from 1.6 s to 2.6 and 3.0 s. The flooding clients had 57 and 79 timeouts instead of 0 and 19.
A client therefore stops spreading for 30 s after a refusal for overload. In one run, that ended the timeouts, but the light user still took 2.9 s.
A longer overload, of which the first refusal would cover more, was not measured.

## What remains

- Neither change was measured on 40 hosts. There, all five node processes of the largest bank used 0.5 to 1 core throughout the first 20 s.
- Analysts with one client each still meet at the first node.
- A requester with three or more concurrent calls can still wait behind up to 15 batched calls of another.

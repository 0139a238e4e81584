# Pacing an owner's link

## Problem

At a sustained peak on 40 hosts, a one-row append at the largest bank took up to 27 s, and small analyses starved. Twelve streams or more wrote at once,
so the link's queue was always full. Every control message waited in it, and TCP, not the node's order, divided the link.

`python -m bench.link` shows this with real nodes in network namespaces: 16 large analyses stay in flight, beside one small analysis at a time, its revocation, and
one-row appends. Every result is checked. The machine's kernel has no netem, so a process forwards the packets through tail-drop queues, with 30 ms between banks and 1 ms within one.
It refused CUBIC as a namespace's default, so **Reno stands for loss-based congestion control, and CUBIC was not measured.**

## Options

| Option | Verdict |
|---|---|
| BBR on data sockets | Rejected: see the rows of 0.6.0 with BBR below. With many flows it also fills the queue, and it retransmits far more. The 40 hosts had it already |
| A lower `TCP_NOTSENT_LOWAT` alone | Not measured alone: it bounds unsent bytes, not those on the link. The pacer uses it, to learn which sockets can send now |
| `SO_MAX_PACING_RATE` | Not built. It needs the same estimate of the rate, and a share for each socket, which change every few milliseconds |
| A window of bytes in flight for the node | Not built. No event reports an acknowledgment, and a paused host leaves a window idle |
| `SO_PRIORITY`, `IP_TOS` | Not built. They help only where the queue is on the host, or the network honors them |
| **One token bucket in the sender, with a rate that follows the queueing delay** | Chosen. It needs no privilege, and it also puts the order on the wire |

Of the sockets that can take bytes, the batch with the lowest rank gets the next 2 ms of the link. A rank is the batch's serial number plus six for each doubling of the stream's size,
so a large batch is overtaken only for a bounded time. The node admits 12 batches, plus one for each that its own TCP connection holds back. That replaces the 0.5 s limit on a turn and
the weights of bulk streams. The delay is `tcpi_rtt` above the host's least `tcpi_min_rtt`, in the lower quartile by bytes, so that one slow receiver does not count.

## Results

Four cores of a machine with a load average of 10 to 70, and 10 to 15 s per run. Each figure is one run, and few were alternated. The new runs include other changes since 0.6.0, and those
marked * an earlier tuning. Times are medians in milliseconds. Idle appends took 100 to 320 ms, and idle revocations 40 to 170. With three nodes per bank, utilization is the busiest link's.

| Link; 0.6.0 → paced | Utilization | Queue delay | Retransmissions | Append | Revocation | Small analysis |
|---|---|---|---|---|---|---|
| 50 Mbit/s, Reno, three runs | 1.0 → 0.97* to 0.98 | 82 to 84 → 11* to 14 | 193 to 280 → 1 to 12* | 1,930 to 2,054 → 248* to 273* | 190 to 318 → 144 to 170* | 4,138 to 6,042 → 1,247 to 1,664* |
| 50, BBR | 1.0 → 0.98 | 99 → 14 | 7,803 → 8 | 2,494 → 391 | 213 → 105 | 2,063 → 1,673 |
| 300, Reno | 1.0 → 0.94*, 0.97 | 26 → 14*, 11 | 780 → 10*, 29 | 1,652 → 581*, 782 | 685 → 275*, 312 | 817 → 718*, 840 |
| 300, BBR | 0.95 → 0.94 | 57 → 9 | 59,863 → 1,588 | 2,034 → 495 | 350 → 265 | 1,461 → 847 |
| 300, Reno, a queue of 20 ms | 0.87 → 0.94 | 5 → 5 | 3,119 → 2,416 | 576 → 498 | 251 → 251 | 815 → 676 |
| 1,000, MTU 60,000, Reno, one node | 1.0 → 0.98 | 83 → 13 | 379 → 0 | | 123 → 119 | 845 → 314 |
| The same, BBR, two runs | 1.0, 1.0 → 0.80, 0.97 | 96, 97 → 13, 10 | 3,060, 1,684 → 5, 1 | | 135, 140 → 181, 76 | 861, 904 → 927, 375 |
| The same, three banks on one link, which pauses for 15 ms in 65 | 1.0 → 0.92*, 0.86 | 94 → 30*, 28 | 3,702 → 7*, 48 | | 261 → 83*, 159 | 1,574 → 756*, 871 |
| Five owners into an escrow's 300, Reno | 1.0 → 0.92 | 55 → 22 | 1,607 → 689 | | 93 → 123 | 810 → 472 |

The run with 0.80 was short of CPU time: its idle analyses took three times as long as usual. Beside ten busy processes, utilization was 0.90 → 0.96*. Beside one unpaced Reno flow, the
streams kept 41%* of the link. With 64 streams of 6 MB and a 100 ms round trip it was 0.98 → 0.94*, 0.96*, with as many retransmissions as before.

## Wrong guesses

The controller was tuned on these runs, and on the fluid model in `tests/unit/owner/test_rate_control.py`.

| Version | Failure | Change |
|---|---|---|
| A tolerance that rises whenever a decrease does not help | Three nodes on one link raised it to the whole queue | It rose slowly instead |
| That slow tolerance | With pauses, utilization was 0.59 and 0.64. After a longer route, the model's rate fell to 1% | Jitter raises the target, and a delay that outlasts 1 s of decreases is subtracted |
| Jitter from the delay alone | The controller's own oscillation raised the target to 38 ms, and appends took 1.3 s | Jitter must show in the delivery rate too |
| Decreases from the first interval on | Single transfers with pauses took 20% longer | A burst's first 0.4 s tolerate 70 ms. Then 607 and 656 ms, against 559 and 622 |
| The socket's limit set once per batch | At 20 Mbit/s, bytes accepted at the initial rate filled the queue for seconds. The fault test failed with a median of 158 ms | The limit follows the rate, and a delay at the full delivery rate is never subtracted: 23 to 25 ms |

## Open

- With pauses, and in one run that lacked CPU time, utilization was below 90%. At 300 Mbit/s, appends took 2 to 5 times their idle time, on cores that the analyses saturated.
- Only data connections are paced, and not parts or results that travel as peers' calls. Streams yield to those.
- An escrow's incoming link is protected only by senders that send three quarters of their bytes to congested links.
- A queue of 20 ms still overflows. The sender's CPU time per byte was not measured, nor was any of this on real hosts.

# Transport: framed calls over mutual TLS, and detecting a silent node

Figures are from one shared 32-core AMD EPYC virtual machine, on loopback, with Python 3.11.7,
OpenSSL 3.0.19 and uvloop 0.24. Other work ran at the same time (load average 5 to 70), so they are
noisy. `python -m bench.transport` repeats the rates and the detection figures.

## Problem

A 25-bank analysis makes hundreds of small calls, so CPU per call matters. With 1% of nodes paused,
many analyses touch a paused node, so the time to notice one sets the p99. And a revocation is
acknowledged on the strength of a connection reset, so a reset must mean that nothing more is sent.

## Own the socket

The plan was an asyncio `Protocol` on uvloop's TLS transport. Its `abort()` closes the socket in a
later loop iteration. To see whether that matters, a test filled a plain uvloop connection with
`SO_LINGER` 0, called `abort()`, and did not yield. The peer held 127,973 bytes at that moment, then
read 3,919,467 and still saw an open connection. A node that pauses just after `abort()` would keep
releasing a result.

`connection.py` therefore drives `ssl.MemoryBIO` on its own non-blocking socket, and `abort` is a
synchronous `close`. The asyncio variant was not benchmarked, since it fails the requirement.

Cost per call comes from four choices: one TLS write per loop iteration; calls are futures and
synchronous handlers run without a task; one deadline timer per connection; typed msgspec decoders.
Only the first was measured by itself, by varying the calls in flight:

| 200-byte echo, one core each side | First run (load 5) | Three later runs (load 17 to 22) | Client + server CPU per call, first run |
|---|---|---|---|
| 1 in flight | 10,234/s | 8,173, 6,155, 6,249 | 90 µs |
| 16 in flight | 72,270/s | 47,632, 45,792, 37,104 | 13 µs |
| 256 in flight | 124,672/s | 89,344, 94,976, 71,750 | 8 µs |
| 256 in flight, through `call_member` | 47,278/s | 43,008, 42,496, 26,624 | 21 µs |
| 1 MiB responses, 4 in flight | 318/s | 350, 396, 247 | 4.1 ms |

A call that travels alone costs 11 times one in a large batch. Real traffic is spread over many
connections, so it is nearer the first row than the third: fewer messages will save more than a
faster codec. Hedging adds about 13 µs, because a call that ends within 10 ms starts only a timer.

## Identify a member by its root

Python 3.11 has no public way to get the verified chain. It is on the wrapped object
(`_sslobj.get_verified_chain()`), which later versions expose.

| Option | Cost | Problem |
|---|---|---|
| One context with every root | 39 ms per context for 200 roots | OpenSSL finds issuers by subject and key identifier, which another member can copy. A root cannot be unloaded |
| One context per peer member, created on first use | 1.6 ms and 25 KB each | The server must choose the context before it has seen a certificate |

The second was chosen. The client sends its own root's fingerprint as the server name, the server
switches to the context that trusts only that root, and the member is then read from the verified
chain. Tests cover three authorities with one subject name, and a certificate issued by a lookalike.
A node that talks to 40 members in both directions spends about 130 ms on contexts, once. Session
tickets are off, because a resumed session has no verified chain.

**One context after all.** Most of a context's cost is loading the node's own key, and in a large
alliance many connections are the first with their member. Roots whose subject is derived from their
member's name cannot shadow each other, so they now share one context, to which each is added on first
use. Any other root keeps its own, and a removal from the roster discards all contexts.

| First use of each of 200 members, three alternated runs | CPU ms | Memory kB |
|---|---|---|
| A context each | 1.16, 2.20, 1.36 | 31 |
| One shared context | 0.25, 0.24, 0.28 | 10 |

Verification was compared with an excerpt of the manual of `SSL_CTX_set_verify`. A connection keeps the verify mode of
the context that created it, so the accepting context requires a certificate too. The contexts are not
made by `create_default_context`, so they load no system roots and accept no partial chain. Tests cover
a missing, expired or foreign certificate, and a shared root that vouches for another member.

## Handshakes: a wrong guess

The benchmark showed 11 ms of CPU per new connection. The guess was the certificate algorithm. Timing
each step in memory said otherwise:

| Certificates | Key exchange | Four handshake steps, median |
|---|---|---|
| P-256 | System default | 6.6 ms (8.3 ms in the run of the last two rows) |
| Ed25519 | System default | 6.3 ms |
| P-256 | P-256 | 2.1 ms |
| P-256 | X25519 | 2.0 ms |

The client's first step, which touches no certificate, took 1 ms. Its hello showed why: this
machine's OpenSSL configuration lists P-384 first. The contexts now select P-256, which brought a
connection and its first call to 4.8 to 5.8 ms. From OpenSSL 3.5 the choice is left alone, so as not
to turn off the default post-quantum group; that path has not been run. Certificates stay P-256,
because the same one serves browsers.

## Silence

A deadline cannot tell a slow operation from a paused node, and heartbeats between 1,000 idle nodes
are too expensive. So a node pings a peer only while something waits on it and nothing has arrived
from it. The peer is suspected after one round trip plus slack.

In the benchmark the server's loop stalls for exponentially distributed times, as on an overloaded
machine. An alarm there is false.

| Slack | SIGSTOP detected, median of 5 | Alarms, stalls of mean 20 ms | Alarms, stalls of mean 100 ms |
|---|---|---|---|
| Fixed, 30 ms (one run) | 55 ms | 36 of 382 | 45 of 75 |
| 30 ms + twice the recent peak delay (four runs) | 46, 44, 48, 79 ms | 5 of 1,482 | 7 of 344 |

The other rules were reasoned, not measured separately:

- The peak halves every 2 s. It takes in this peer's pongs, other peers' pongs (capped at 100 ms, so
  that one slow bank cannot blind a node to the rest) and the lateness of our own timers.
- A pong over 1 s late is a pause and is ignored. Any other counts for at most the current slack.
- After the deadline the loop polls once more, so that our own stall is not blamed on the peer.
- The ping interval is an eighth of the time already waited, up to 1 s: a long job is pinged rarely,
  and a pause adds about 12% to it.
- A suspected node is probed again only when someone ranks it, so a dead peer costs an idle node
  nothing. A paused one needs no second ping: it answers the first when it resumes.

After a partition heals, TCP's retransmission backoff keeps the old connection stalled. With all
packets dropped for 8 s in a network namespace, the peer was suspected after 40 to 65 ms, and was
trusted again 5.3 to 5.5 s after the healing. With `TCP_USER_TIMEOUT` at 3 s that became 1.0 s (three
runs each; the figures depend on where in the backoff the partition ends). A paused process does not
trigger it unless its receive buffer is full, since its kernel still acknowledges.

### A saturated link

On real machines, a transfer into an escrow node made a second node [repeat its job](real-machines.md).
Reading the code gave two causes. Pings travel in the saturated direction. And a recheck of a silence
was a new watch, which raised its alarm within 100 ms even if the peer had just answered late.

A node now sends a heartbeat every 0.25 to 0.75 s on a connection with an unanswered request, in the
direction that is free. Any frame from a suspected peer also suspends probing for 0.4 s, which restarts
the confirmation. `test_long_request_is_not_repeated_while_pings_are_lost` drops all pings for 3 s, and
fails without either change. Neither was run on a really saturated link. A job in its first second, or
a node whose outgoing link is saturated, can still be repeated.

There is a price. A peer that pauses again just after a pause or a false alarm is detected in 355 ms
instead of 98 ms (medians of 5, run at the same time). The benchmark did exactly that, and now waits
0.5 s between pauses; it then gave 100 ms against 68 ms, with maxima of 117 and 112 ms. Tracking
unanswered requests costs the server about 3.5 µs per call.

### Waiting for a whole pause

Once all other nodes had failed retryably, `hedge` waited for the silent one. One transient error
during a pause thus cost the whole pause, 8 s in one measured run. The failed nodes are now retried for
as long as the remaining one is silent.

## Idle cost

100 idle nodes forked from one parent used 15.7 MB PSS each (median; 17.3 MB at most) and 0.003% of a
core. A node started by itself shares fewer pages: 39 MB PSS, 61 MB RSS.

## Not done

- Each direction has its own connection. Sharing one would halve the handshakes, but needs a rule
  for simultaneous connects, and couples the two directions' backpressure.
- Urgent frames go ahead of queued frames on the same connection, not of bytes already being
  written. A connection of their own would make the first revocation pay for a handshake.

## A reset that was never seen

`test_roster_change_applies_to_open_connections` hung in 13 of 64 runs under load. When bytes and a
reset arrive together, uvloop calls the reader once and then closes its poll handle. The reader
treated a short read as "nothing more for now", to save a system call, so the call waited for its
timeout. It now reads until the socket would block: 0 failures in 60 runs of the unchanged test. The
cost of the extra call was not measured.

## A gap between heartbeats that exceeded the confirmation time

`test_long_request_is_not_repeated_while_pings_are_lost` failed on two busy cores, and then in 4 of 12
runs on one shared core. The timer rounded the heartbeat interval up to whole ticks, so a request that
was 2 to 2.5 s old had gaps of 0.5 s, while its silence was confirmed after 0.38 to 0.5 s. The cost was
a repeated request. The interval is now rounded down, and the unchanged test passed 16 of 16 such runs.

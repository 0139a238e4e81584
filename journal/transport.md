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
tickets are off, because a resumed session has no verified chain. [Cold members](cold-members.md) covers
bursts of handshakes.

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
timeout. Reading until the socket would block gave 0 failures in 60 runs of the unchanged test. The
reader now [asks for the socket's error](#a-call-that-wakes-its-process) instead, which is cheaper.

## A gap between heartbeats that exceeded the confirmation time

`test_long_request_is_not_repeated_while_pings_are_lost` failed on two busy cores, and then in 4 of 12
runs on one shared core. The timer rounded the heartbeat interval up to whole ticks, so a request that
was 2 to 2.5 s old had gaps of 0.5 s, while its silence was confirmed after 0.38 to 0.5 s. The cost was
a repeated request. The interval is now rounded down, and the unchanged test passed 16 of 16 such runs.

## A call that wakes its process

An estimate put a call at 1.2 ms of CPU when its process sleeps in between, against 90 µs between busy
ones. That figure included the handler. To separate them, 14 banks of 5 nodes ran 6 small analyses a second,
with 335 ms of node CPU each, on a machine at load average 37. An analysis made 146 calls, of which 107 were
ledger batches, and 21 pings.

| Sampled by the event loop's CPU clock | Share |
|---|--:|
| Transport | 38% |
| of which `send`, mostly the kernel's loopback path | 7.4% |
| `recv`, and some of the wake-up | 5.8% |
| Encryption and decryption | 7.1% |
| Decoding and dispatch | 5.0% |
| Framing, pending calls, hedging, heartbeats and liveness | 0.7 to 1.3% each |
| Ledger | 31% |
| The event loop itself | 5.6% |

In a `perf` profile of 16 banks, the interpreter had 49% of the node processes and the kernel 26%. Garbage
collection did not appear, and `getpid`, although it is the most frequent system call, had 0.1%. A sampler
outside the process (`py-spy`) was useless: it counted the waits for a core and the disk.

The transport alone was timed with one 600-byte request that circles 120 processes, so that each wakes
with cold caches. Variants ran at the same time, because the load varied. **The floor is 160 µs**: plain
`recv` and `send` on uvloop, without TLS or framing. A call took 523 µs in that run, and 688 µs with a hedged
caller and a coroutine as its handler.

| Change, added in this order | CPU µs per call, three runs | Verdict |
|---|---|---|
| Before | 487, 550, 463 | |
| One `recv_into` and `SO_ERROR`, instead of reading until `EAGAIN` | 464, 521, 442 | Kept: 5% |
| No heartbeat timer for a request that is answered at once | 437, 476, 420 | Kept: 6% |
| Separate code for a single small frame, in both directions | 408, 462, 395 | Dropped: 5%, for a second copy of the logic |
| Instead: `bytes` in place of memory views when writing | 437, 438, 438 against 452, 429, 441 | No gain |
| Instead: call OpenSSL's object without its Python wrapper | 527, 475, 457 against 532, 481, 456 | No gain |

The two changes that were kept are about 4% of a node's event loop. With a coroutine as the handler, the
gain is 3 to 6%. The cost is spread over every layer, so only fewer messages can save much more.

### Pings in a wave

The interval between pings grew with the load, but it was counted from the peer's last frame. So on an idle
connection every call caused a ping after 10 ms, although replies in a wave took 200 ms. The first ping now
waits for the slack that the load has added, less 40 ms, and at most 1 s. Detection under such load takes that
much longer. At a steady rate, nine of ten pings saw less than that, and are sent as before.

Ten banks of 5 nodes ran six waves of 80 per variant, both variants at once on the same 8 cores:

| Per analysis | Before | After |
|---|---|---|
| Pings | 21, 22, 25, 29, 19, 26 | 15, 17, 20, 19, 13, 20 |
| Node CPU, ms | 238, 246, 289, 286, 208, 229 | 210, 215, 266, 240, 222, 226 |

The CPU difference is more than six pings can explain, and is mostly noise. The first version counted from
the newest watch, so a stream of new calls would have postponed the ping for ever; a test now covers that.
A longer delay for all calls would remove most pings at a steady rate too, where the median watch ends after
3 to 10 ms. It would add to every failover, and was not tried.

# Client failover

## Problem

The headline figure is the p99 from proposal to result while 1% of nodes are paused or cut off, for 1
to 10 s at a time. A client talks to one node at a time, so about 1% of analyses meet a faulty gateway:
exactly the p99. A paused process is the hard case, since its kernel still accepts connections and
acknowledges bytes. No request timeout can tell it from a healthy node, because `wait` and `fetch` are
long polls that may rightly last for hours.

All figures are from loopback on a shared 32-core machine, with the load average given where it was high.

## Detection

| Option | Outcome |
|---|---|
| A timeout per request | Not built. Too short, it abandons slow work; too long, it is the whole pause |
| Always hedge after a fixed delay | Not built. It doubles every slow submit and fetch just when nodes are busy, and each extra fetch takes permits from all approvers |
| Heartbeats inside responses | Not built. It needs a framing that curl users would have to strip, and the status code is gone after the first heartbeat |
| Probe on a second connection while a request is pending | Chosen |

After 50 ms without any response, the client requests `/v1/health/ready`. If 100 ms pass without an
answer, it starts the same operation at the next node, lets the first continue, and moves the silent node
to the end of its list. A false alarm therefore costs duplicate work and never fails a request. The probe
interval grows to 250 ms with the request's age, and an idle client sends nothing.

Five submits each, against a stub node that delays its answer:

| Delay | Submits that reached a node | Probes |
|---|---|---|
| 0 | 5 | 0 |
| 0.2 s | 5 | 15 |
| 2 s | 5 | 88 |

The first design probed liveness. That would keep a client at a node that it can reach but that is cut
off from its own peers. The probe now tests readiness, which fails while the node suspects a majority of
its member.

### The threshold, and two wrong guesses

A busy or distant node needs more than 100 ms, so the threshold follows four probe round trips, up to
1 s. The experiment: three stub nodes; pause the client's current node for 0.8 s and time a submit; nine
times, so that each node is paused three times.

| Threshold rule | Submit, ms: first, second and third pause of each node |
|---|---|
| Peak round trip, decaying with each probe | 154–168, 1,056, 1,054–1,056 |
| The same, but one sample at most doubles it | 158–174, 254–259, 455–456 |
| The same, decaying with time (half-life 2 s) | 155–168, 153–154, 155–156 |

The first rule learned the pause itself as a round trip. The second still only grew: a node that has been
demoted gets no probes, so a decay per probe never ran.

Against real processes under SIGSTOP (4 banks of 5 nodes, load average near 100, seven trials each):

| Call with the gateway paused | Range, ms | Median, ms |
|---|---|---|
| `get_status` (0.9 ms without a pause) | 156–206 | 198 |
| `submit` | 216–481 | 250 |
| `fetch_result` | 190–232 | 221 |

## A paused node runs its request later

The request that the client abandoned is still in the paused node's socket, and runs on resume. Submits
carry an idempotency key, and approvals and revocations are idempotent. Two operations were not safe: a
late `apply_policy` would overwrite a newer policy, and a late `reinstate` would undo a newer revocation.
Both now name the version that they replace, at the cost of one read first. A late `revoke` can revoke a
reinstated scope again, which errs on the safe side. A late `create_token` leaves a listed token whose
secret nobody received.

## Results

Every delivery of a run has the same bytes, so a stream resumes by fetching again and skipping to its
offset. Each read is one hedged operation, which keeps the old connection until the new one overtakes it.
The skipped prefix is transferred twice; a start offset in the delivery protocol would avoid that. A
144 MB result took 1.1 to 1.3 s through `iter_batches`. With the gateway paused after the first batch,
the rest took 1.2 s and the table was equal.

A revocation must be able to rely on a reset of the client's connection. `transport.abort()` closes the
socket only in a later loop iteration, and a node paused in between would let its kernel go on sending.
The node therefore disconnects the socket with `connect(AF_UNSPEC)` first. With that call removed, all
four cases of `test_reset_takes_effect_before_it_returns` fail.

## One implementation for blocking and asyncio callers

Hedging is simple with tasks and awkward with blocking sockets, so the client is asyncio, and the blocking
client forwards calls to one loop thread per process. The price is aiohttp's import, 0.37 s of CPU on the
loaded machine, paid by each command that contacts a node. `import consentry` takes 0.02 s and
`consentry --help` 0.08 s, including the interpreter. A small client on h11 could cut that import, but the
project would then maintain its own connection pool.

# Leases for deliveries through a proxy

## Problem

Behind a proxy that passes TLS through, the Python client returned a whole result 2 s after an acknowledged revocation. The gateway took a
reset or a TCP acknowledgment as proof about the client, and both cover one hop. Behind a proxy that terminates TLS and adds forwarding
headers, every download was refused.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Close a delivery only on the client's receipt | One dead client, or any use of curl, blocks a revocation without limit |
| Compare the addresses that both ends see | It also refuses NAT, and makes no proxy usable |
| Encrypt the result, and send its key last | The proxy buffers the key like any other byte |
| Request each chunk, and discard a late answer | One request per MiB. A chunk must cross the link within the deadline, so slow links need adaptive sizes, and long ones pipelining |
| Stream encrypted chunks, request each key, and discard a late one | Independent of bandwidth, but costs a second encryption and a request per chunk. The late key still reaches the client, which is trusted to discard it |
| Stream as before, and let the client accept bytes only during a lease | The same trust in the client. One small request per second, and none for a download of under 0.1 s |

An earlier entry rejected leases because a sender can pause between its check and its write. Here the receiver checks, after its read.

## Why it is as safe

No row of `CLOSING_RULES` changed. A gateway now reports `HOLDER_STOPPED`, and signs `DeliveryEnd`, later than before or at the same time,
so a wrong clock can only lose the added protection. If a client sends at *s*, and the gateway receives at *r* ≥ *s* and grants at *g*, a clock
that is 5% slow ends the lease at *s* + (*g* − *r*) + 3 / 0.95 < *g* + 3.2 s.

`lease_scenarios.py` has four scenarios and ten mutations. A third of the random schedules use such clients.

## Decisions

- **The lease includes the time for which the request was held.** Otherwise each fetch that waits 3 s for its run would need another round trip.
- **A renewal is a long poll.** With periodic renewals, a client that is not reading would learn of a revocation one period late.
- **Any node forwards a renewal,** since a load balancer sends each connection elsewhere.
- **A secret id authorizes a renewal.** A provider's token may expire during a download.
- **A finished response keeps its fetch open for 2 minutes.** A buffering proxy acknowledges every byte long before a slow client has them.
- **The duration is fixed.** If clients could choose it, a restarted node would have to wait for the maximum before confirming any hold.
  With 3 s, leases are continuous up to a round trip of 1.5 s, and a download fails from 3 s.

## Cost

Two alliances of 2 banks with 3 nodes ran at once on 3 cores, one at the parent commit. Samples alternated between them. The machine had
other load, with a load average of about 20 on 32 cores. Times are medians in ms, with the range.

| Operation | Samples | Before | After |
|---|---|---|---|
| `fetch_result`, 10 rows | 200 | 14.0 (8.8 to 34.4) | 14.3 (9.0 to 30.7) |
| `fetch_result`, 320 MB | 7 | 2,181 (1,747 to 2,518) | 2,277 (1,688 to 2,519) |
| `revoke` directly after a fetch | 15 | 16.0 (12.6 to 31.9) | 14.5 (12.1 to 31.3) |
| `revoke` while `iter_batches` is idle in a 48 MB result | 9 | 20.3 (17.2 to 30.8) | 24.2 (14.8 to 30.0) |

A first comparison with 0.5.0, in three consecutive pairs of runs, was worse: 11.1 to 12.8 ms against 12.8 to 20.7 ms for the small result, and
1.8 to 2.2 s against 2.1 to 2.6 s for the large one. It included other commits, and the load changed between its runs.

With the pause described below, and other later commits, the four medians were 13.2, 2,798, 20.8 and 25.2 ms, against 14.1, 2,923, 25.3 and
23.7 ms before leases. The load average was about 110, and the slowest revocations took 100 and 216 ms, against 46 and 33 ms.

The first revocation after a restore now takes until 3.2 s after the nodes' start.

## What failed

The first version stopped reading while the lease was expired. If all connections share one queue, as in an SSH tunnel, the renewal then
waited behind the unread bytes: with a 2 MB buffer at 2 Mbit/s, a 4 MB result did not arrive in 100 s, against 16 s in 0.5.0. The client now keeps
reading, and the gateway pauses until the client reports a valid lease. Resuming at each grant would refill the queue before a timely answer.
That download now takes 17 s. The pause first had no timeout, and a random schedule found that a dead client's permits then stayed open.

The wait after a start hid four existing mutations of the hold, and a new one: their scenarios ended before the mutated code could acknowledge.
The scenarios now outlast the wait.

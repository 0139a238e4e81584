# Permits that outlived their work

## Problem

Three outages of release 0.3.0 left permits open, and each blocked later revocations.

| Outage | Result |
|---|---|
| 20 analysts wait for results while their escrow is down for 30 s | Each fetch takes 4.5 permits a second. Afterwards the escrow's nodes spin, and a revocation is unacknowledged after 251 s |
| One fetch while the escrow has no majority | Every approver's revocations wait for that escrow |
| A gateway dies after a complete download, or an escrow node during a run that finishes elsewhere | Their permits stay open until a revocation needs them closed, when another peer may be down |

The closing rule was spread over 13 coroutines, so nobody had asked of each permit who would close it. The
rules are now in `consentry.protocol`, and their proofs in [docs/protocol.md](../docs/protocol.md).

## Causes and decisions

**A gateway took permits before it knew that the escrow could fence them.**

| Option | Verdict |
|---|---|
| Close a delivery permit on the gateway's word, if it never presented it | Unsafe: a dishonest gateway presents it after the acknowledgment |
| The escrow obtains the delivery's permits | The same round trip, and the issuers no longer authenticate the gateway |
| Remember for a second that the escrow answered | Saves the round trip only for repeated fetches, and leaks in that second |
| Ask the escrow for a majority read first | Built first. Two of 3,000 schedules then piled up over 64 permits: a member whose syncs had failed still answered reads |
| **Ask whether a majority can write** | Chosen. It adds one call and one ledger round without a sync to a fetch. A waiting fetch overlaps it with the commit |

A window remains between that check and the return of the permits. Only the escrow's word can close it.

**The sweep asked only the holder,** and gave up if it was silent. It now collects fences. Fencing at once on one
failed probe was rejected: a single broken link would restart a long transfer again and again. The probe goes through each
node of the issuer in turn. If none reaches the holder, the holder's own heartbeat is ending the attempt too.

**The sweep recorded nothing unless a whole batch closed within 15 s,** and took 256 permits at a time. Closures
are now recorded as they come, and nothing gives up.

**Closing cost tasks and ledger rounds for each permit.** Every fence was a `revoke` of its own, which scans the
replica's pending rows. `revoke_all` fences 256 attempts in one atomic step. Appending the fences and then listing the releases
would have needed no new operation, but can miss a sender.

**A download without a receipt stayed open with its keep-alive connection.** A result is delivered when the client's machine has
received it, and TCP acknowledges exactly that. The gateway reads `TCP_INFO` after the last write. The event loop does not report
the bytes that it holds below TLS, so two samples must agree. Closing the connection instead was rejected: a reset can destroy a
response that the client has not read yet.

The early fetch, permit MACs, returns inside permit requests, the release delay and the second approval path
caused none of these faults, and are unchanged.

## Closing a backlog

`python -m bench.closing` stores open permits at one owner of five nodes, starts it, and times a revocation. These are
single runs on a shared 32-core machine, at a load average of 13 to 37. With 100,000 permits:

| Change | Execution | Execution, dead holder | Delivery |
|---|--:|--:|--:|
| Batches per peer | | | 32.7 and 30.5 s |
| The sweep skips what a revocation is closing; closures are looked up in memory | 28.8 s | 32.9 s | 22.1 s |
| A node records no closure that another has recorded | 18.3 and 19.8 s | 31.6 s | 22.7 s |

The guess was that fences would dominate. The escrow's nodes used 4 s each. Most of the rest is the issuer's ledger: every
replica stores 100,000 closures, and answers five listings of the open permits. The sweep alone closed 100,000 delivery
permits in 21.7 s, including its first wait of 5 s. With 10,000 permits the three cases took 1.0, 2.6 and 1.5 s.
Acknowledging before the closures are stored would avoid that wait, and was not built: a crash would reopen them.

## Final refusals

A refusal under a newer policy was an exception and not a record, so restoring the policy undid it. It is now the last decision
of the approval's sequence. Recording it at the gateway was rejected, since other gateways and members would not know.
A dropped escrow had the same fault. Intersecting the escrows would have refused a waiting run whose owner moves its trust
from the first listed escrow to the second, so only escrows that were once dropped are excluded.

A policy that is replaced before any permit request refuses nothing, and ends nothing.

## Proxies

A TCP load balancer before the API port relayed 1.5 MB after an acknowledgment. It ends the node's TCP connection, so a reset
cannot reach its buffers, and a node cannot tell it from a client.

| Option | Verdict |
|---|---|
| Close a delivery only on the client's receipt | A stalled client, or curl, would block revocations without limit |
| Compare the addresses that both ends see | Also refuses NAT, which buffers nothing |
| Refuse a request with a proxy's headers | Built. It covers proxies that end TLS and say so |
| State that a flow ends at the first TCP peer | Done, for all three ports |

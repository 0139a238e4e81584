# Permits and revocation

The proofs that hold today are in [docs/protocol.md](../docs/protocol.md). [Closing permits](closing-permits.md)
replaced the sweep that is described here.

## The problem

A bank withdraws its approval while hundreds of attempts, saved joins and fetches depend on it. Once
the withdrawal is acknowledged, nothing more may leave, anywhere. Other banks' nodes may be paused
for seconds, and may wake in the middle of a send.

## Options

These were compared by reasoning about failure cases. Only the last was built.

| Option | Why not |
|---|---|
| Broadcast the revocation and wait for every node | One paused node among 200 blocks every revocation; with 1% paused that is 87% of them |
| Leases on approvals | The acknowledgment waits for the lease, and a paused sender can wake after its own check of the clock |
| Check the approver before each send | The check and the send are two steps, and a pause fits between them |
| **A permit is a lock that its issuer closes** | Chosen: the issuer waits only for the attempts that it permitted, and either end of a flow can close one |

## Decisions made while building it

**A permit signs a digest.** All shared fields form one `Attempt`, and the attempt id is its SHA-256.
"All permits agree on every shared field" is then one string comparison, and a dishonest gateway
cannot use one attempt id for two results.

**Permit records have a variant.** The first sketch keyed a permit by its attempt alone. Hedged
requests reach two nodes of an issuer, and a policy change or a revoked origin between them gives
two records with different scopes. Replicas converge on one value for a key, so the scopes of the
other would vanish, and a revocation would miss a live permit. The key now includes a digest of the
scopes.

**`revoke` returns every open permit, and the caller filters.** A 25-bank approval has about 30
scopes. An index row for each would cost 30 inserts and 30 deletes per permit on each of five
replicas, on every analysis, to speed up a rare operation over a set that is bounded by the number
of attempts in flight.

**A revocation covers earlier generations too.** Revoke (still waiting for a paused node),
reinstate, revoke again: the second revocation must not be acknowledged while permits of the first
generation are open.

**Re-evaluation is a decided sequence.** Re-evaluating a rule's approval under a new policy can add
a rule scope. Kept only in the permit, that scope would be forgotten: revoke the new rule,
reinstate it, and the old approval would come back under the new generation. Each re-evaluation is
now decided as `decision/<contract>/<n>`, and carries all earlier scopes and conditions.

**The escrow's word is always a fence.** One design lets a delivery attempt have at most one
release, so that "finished" needs no ledger write. It makes hedging to a second escrow node cost a
new round of permits, and needs a second code path. The gateway instead fences the attempt when the
fetch ends, and forwards the signed receipt to the issuers. It is off the critical path. Each chunk
after the first also reads the fence, which limits what a lying gateway gains from a sender that
the fence could not reach to the one chunk that was already in progress.

**Route 2 starts 150 ms after route 1.** Route 2 costs a synced write at every owner: 5,000 writes
for 200 flows over 25 owners. Route 1 is one message per flow.

**A silent approver ends the attempt.** Pausing the streams would keep permits open and memory
reserved for as long as the partition lasts. Ending the attempt is at least as safe, and needs no
pause state in the data plane. The cost is that a large transfer starts again after a whole member
has failed a heartbeat, which is sent every five seconds and times out after ten.

**A misspelled scope is an error.** `revoke(table="transaction")` would be acknowledged at once and
stop nothing. Unknown tables and members are refused unless a live approval names them. An unknown
contract id is recorded, since its proposal may still be on its way.

**One signing key per member.** A member's nodes trust each other, so a key per node would only add
a certificate to each of the 625 permit checks of a 25-bank attempt.

## Revocation at peak

Timestamps in the revoking node (10 banks, 200 runs, load 21 to 31) showed no dominant step. Each of
the six, from authentication to the last write, took 1 to 4 ms when idle and up to 800 ms under load.
Only about 50 permits were open, because escrows admit few runs at a time, so batching the closings
per peer was not built.

| Change | Result |
|---|---|
| A first revocation of a scope is recorded while its idempotency key is being decided, since no reinstatement exists that a late copy could undo | Idle median 14 to 11 ms, one run each. Kept |
| Route 2 starts when the holder is silent, at the latest after 500 ms | With the escrow paused, median 253 ms before and 666 ms after, on a busier machine: silence detection slows down under load. Reverted |
| A node starts four proposals or permits per loop iteration, and none for 250 ms while it revokes | Medians at an owner saturated with proposals: 471, 625 and 571 ms without; 531, 470 and 777 ms with. Reverted |
| The same, and the member's other nodes pause too | 393 and 748 ms. Not kept |

The guess behind the last two was that long loop iterations delay each step. A lag probe contradicted
it: a 10 ms timer fired after 60 to 150 ms in which the node had used only 6 to 15 ms of CPU. The node
was waiting for a core or for the disk, which no order within the process changes. All of these runs
shared one busy machine, so the scheduler may still help a node that has a core of its own.

With 40 banks on a noisy host, the median of four loaded revocations was 732 ms without the scheduler,
and 246 and 665 ms with it, against 11 ms idle. The target of ten times is still missed.

## Revocation at peak, second attempt

Ordering work had gained nothing, so this attempt removed steps and work. Timestamps came from the revoking node and
the holders, on 12 to 40 banks of a shared machine at load 50 to 130. They showed four things.

| Finding | Change |
|---|---|
| Each permit had three tasks and a call, and after 150 ms a signed fence from every owner. Closing 30 to 80 permits was most of the time | One call per holder, and one per fenced member |
| Hedged copies of one request competed in the `decide` of their idempotency key. One ended at 996 ms, long after the permits were closed | For generation 0, the key is appended. The revocation also starts before the scope is read |
| The client used node 0, which also approves every analysis, and whose rounds waited for nodes 1 and 2 | The client starts at a spare node, whose rounds go to all replicas |
| A killed worker took 35 to 95 ms to exit, and its holder often answered last | The holder answers once the streams are reset |

Each comparison alternated between alliances, with 100 or 120 runs per revocation. Single samples vary by a factor
of ten, so only the direction of these medians means much.

| Change | Without, ms | With, ms | Samples each |
|---|--:|--:|--:|
| One call per peer, the early start, and [shared batches](linger.md) | 338 | 179 | 5 |
| A spare node, given rounds to all replicas | 345 | 154 | 6 |
| Rounds to all replicas, given a spare node | 349 | 154 | 6 |
| No wait for the exit, and a sweep with one call per holder | 398 | 282 | 12 |

The appended key was not timed. On 32 quiet cores with 40 banks and 200 runs, the first loaded revocation of three
alliances took 975, 738 and 546 ms before all these changes, and 184, 480 and 396 ms after. The second took 202, 298 and 22 ms
before, and 322, 329 and 362 ms after. Idle medians were 10.5 to 14.5 ms before, and 17 and 19 ms after (one was not recorded). Most later samples took under 70 ms
on both sides. The benchmark waited for every submission first, and the congestion window had probably spread those
until the load was gone.

What remains is mostly the wait for the busiest escrow node to get a core and read the request. Workers already run
at niceness 5, and the competitors are other nodes.

**Why the holder need not wait for its workers.** The rule was that a holder answers only once they have exited.
Bytes can leave an attempt only through its streams, which are still reset first, or through a delivery, which needs
permits of its own. A worker has no network, and the output of a cancelled job is discarded. Route 2 has always closed
a permit while the holder's workers ran on. The mutation `holder_answers_before_streams_are_reset` covers the remaining
wait. Workers of earlier boots, which may hold sockets, are still awaited before a node serves.

**A fault of the early start,** found by rereading the code: a node that had missed a revocation and its reinstatement could report
`recorded` for generation 0 while its read stalled. Only the confirmed generation is reported now.

## Returning delivery permits through the escrow

After a fetch, the gateway obtained the escrow's signed fence receipt and took it to every approver. A gateway
has few fetches, so these calls almost never merged, and each issuer checked a signature. The gateway now
sends one `EndDelivery` to the escrow. That node fences the attempt, and adds the permits to the returns of its own
execution attempts, which go to the same issuers.

This changes a rule: an issuer no longer hears the gateway itself. It is as safe, for three reasons.

- Both conditions still hold before a permit is returned. The escrow checks that the caller is the attempt's holder,
  whose statement was always only its word over TLS. And the fence is on a majority first.
- The escrow was already trusted to close permits truthfully. It could close a delivery permit alone, with a receipt
  that reports no release.
- An issuer accepts the return only from the attempt's escrow. A revocation still asks the gateway and the escrow
  directly for every permit that is open.

The simulator catches the removal of each check: `delivery_ended_by_another_node`, `delivery_ended_without_fence` and
`permit_returned_without_fence`. Fence receipts are no longer forwarded, so they are no longer signed.

In waves on 10 banks, returns fell from 5.6 to 3.9 calls per analysis. When analyses do not overlap, an issuer gets
one call instead of two.

## Deletion after a revocation

Deleting 4,293 results took 11.1 s with one batch in flight, and 6.6 and 7.4 s with three. One run
recorded only 3,993 receipts. The likely cause is a hedged request whose second node found the objects
deleted, so the request is no longer hedged. A lost reply then still lost its receipts, so the escrow now stores each receipt in the
write that closes the objects' records, and returns it to every retry. Blobs are deleted before that
write, which lets a retry finish an interrupted deletion.

## A backlog of open permits

A benchmark left 12,858 old permits open, as a long outage could. The sweep started closing all of them at once on
every node. The escrow's nodes then used 87% of a core and 3.2 GB each for minutes, and submissions timed out. A sweep now
takes at most 256 permits, at random. They had been left open because a proposal that failed dropped the returns that it
carried; those are now accepted first.

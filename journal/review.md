# Review of the protocol code

## The problem

The simulator and the fault tests heal every fault before they check liveness, and they check flows,
not what a reply discloses. This model-written review read `consent`, `owner`, `escrow`, `runs`, the result routes
and the stream control code for what those tests cannot show. The planner, the ledger and the workers
were checked only for names and duplicates.

It found no release or delivery without a permit, no early acknowledgment, no stale reuse, no partial
input and no second result.

## Fixed

Each test failed before its fix. The first two are in `tests/integration/consent/test_conditions.py`,
the others in `test_disclosure.py` and `test_liveness.py` under `tests/simulation/alliance`.

| Fault | Fix |
|---|---|
| An officer's approval dropped the `conditions` of the `review` rule that asked for it, so a result exceeded them | The approval includes them |
| A precondition saw only the largest flow of a table, so a `UNION ALL` of two filters escaped `input.row_count <= n` | It must hold for the largest count and for the sum. Overlapping flows can now fail an upper limit that their distinct rows would meet |
| A dishonest requester could repeat a failed computation without using a run, and learn a bit each time | The escrow logs the failure before it replies, and answers later requests from that record |
| Any member could ask an escrow whether a guessed contract would reuse a step, and so confirm another member's parameters | Only an approver or an admitted recipient of each origin gets an answer |
| A user with only the `admin` role could read contracts and runs whose recipient is the whole member | Both need `analyst`, `officer` or `auditor` |
| A driver that reached its own member but not another one stalled its runs until they expired, since its peers saw a healthy node | After a failed call and a failed ping, it asks a peer that can reach that member to drive too |
| Every escrow node forwarded a run to the node with the intermediate, even if that node could not reach an approver | The forwarding node then recomputes |
| An escrow that was lost for good blocked revocations forever, also after its removal from the roster. One attempt to fetch from it was enough | See below |
| Requests to delete revoked data lived in one node's memory, so after its restart the escrow kept the data until it expired | The acknowledgment logs a pending deletion, which some node repeats after a minute |

**Takeover by request.** Letting every node drive each stalled run is simpler, but it multiplies the
drivers whenever a whole member is down or slow, which is cause 4 in [overload.md](overload.md).

**A removed escrow.** Closing a delivery permit needed the escrow's fence without exception. Once a
majority confirms that the revoking member has removed the escrow, that removal now replaces the
fence, and the closure's route is `removal`. The gateway must still confirm, or the client report its
receipt. For an execution, every other owner must still fence. So bytes can reach a recipient after
the acknowledgment only if the removed escrow is still running and the gateway lies. No timeout is
involved: an administrator decides, as for a removed gateway.

## A wrong guess

A node that has cached a run's report never drives that run. If the driver failed between deciding
the outcome and appending it, it seemed that no fetch could get a permit. The test passed unchanged,
because the ledger completes abandoned decisions. It is kept.

## Not fixed

These come from reading, and have no test.

- A function can signal through its running time, which the requester sees. A dishonest requester can
  also repeat a computation that succeeds, and can start it on each escrow node before the failure
  record arrives there. Officers must read functions.
- An execution permit tells the escrow each table's stored size, rounded up to a power of two,
  although the contract lists no such flow. Admission and slicing need it. It goes only to an escrow
  that the owner trusts with the rows, and only with that owner's permit.
- A dishonest member can fill a ledger with fences, reviews and delivery releases, and an escrow's
  memory with open deliveries. Only concurrent requests are limited. Removing the member ends it.
- Runs that wait for an officer are bounded only by the request rate and their expiry.
- An escrow node that stays paused past the repeated deletion can still store a revoked result. It is
  never delivered, and expires with its contract.
- Two escrow nodes that have both lost an intermediate, and not yet recorded that, can forward one
  run to each other. It then waits for the execution timeout of six hours.
  Fixed afterwards, without a test of its own: a forwarded request now joins no other job.

## Names and duplicates

The transport named limits `MAX_X` and everything else `X_MAX`; the latter remains. The planner had
its own string quoting, and a `quote_identifier` that behaved differently from the shared one; it is
now `format_identifier`. `_owner` and the longest wait each have one definition. Vulture found no dead
code: its reports are worker entry points, library callbacks, enum positions and stored evidence.

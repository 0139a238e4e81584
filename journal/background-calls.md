# Background calls and concurrency limits

## The problem

An escrow with 12,000 results was down for 200 s, while 29 other banks revoked one contract each. It never served again: 87 nodes asked
it to list its dependencies, each listing read all results, none finished within the 10 s timeout, and each timeout started another.
The limit of three deletions per approver was the same bug's earlier, local fix, and covered neither listings nor purges.

## Options

| Option | Outcome |
|---|---|
| A limit at the callee alone | Bounds the handlers, and protects against nodes of 0.6.0. But a handler that is slower than the timeout answers nobody, so the callers never finish. Kept as one part |
| A retry joins the running handler | The callee cannot tell a retry from a later request with the same fields, and a running scan may have missed that request's object. Rejected by reasoning |
| Cancel a handler when its caller times out | Needs a new message, and adds interleavings to writes. A slow scan would still never finish. Rejected by reasoning |
| A timeout that doubles with each try | Finishes, but the first tries are wasted and overlap. Rejected by reasoning |
| No timeout while the failure detector finds the node healthy | Each request starts one handler. Chosen, with 600 s for a handler that hangs |

## The design

- `Request.get_concurrency_limit` names a limit per calling member, and `Dispatcher` answers `overloaded` beyond it. A purge, a search and each
  coverage of a listing have their own, so that background work cannot delay a user. A user's request repeats within its timeout, so a burst waits instead of failing.
- `BackgroundCalls` sends no more than the limit at once, and tries each request immediately. Those that fail take turns in one loop per member,
  whose delay doubles up to 30 s and ends with any success. They take turns, so that one request that always fails blocks no other.
- `SharedOperation` runs one scan for all callers that arrived before it started. After a scan of all results the escrow pauses twice as long, up to 30 s.

## Cost

After a long outage, deletions resume within 30 s instead of 1 s. A purge's record closes one sweep later.

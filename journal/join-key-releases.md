# Releasing join keys

## Problem

With [join-key reduction](join-key-reduction.md), an escrow sends one owner's values to the others.
Until then an execution attempt only received data, and closing its permit without the holder relied
on that: once every owner had fenced the attempt, nothing could move.

## Options

| Option | Verdict |
|---|---|
| Fence only the owners, who then refuse the keys | Unsafe. An owner decrypts a request before it refuses it, so a holder that wakes after the acknowledgment still releases the keys |
| Send the keys once per owner, before the pulls | A shorter window, but any replica may serve a pull, so the owner would have to store and replicate them |
| **Each pull carries the keys, and is a release in the escrow's ledger** | Chosen: the existing log, fences and audit export cover it |

## Decisions

**The second closing route also fences the escrow**, for contracts with key flows. The record is
appended before the request is written, guarded by that fence and by the escrow's own revocations if
it is an approver. Stopping a key release stops the whole attempt.

**The price is that a paused holder can delay a revocation**, while one of its key releases is open.
The holder is then the sender too, and no other node can say that its buffers are empty.

**A release closes only when its pull has ended.** A cancelled pull returns before its connection is
reset, so a pull that loses a hedge runs on until it ends or the attempt does.

**The escrow records the contract before the first key.** It used to do so only with the result, and
an audit export could then not justify the keys of a run that failed.

**A reduced fragment uses at most five streams per owner**, and fewer as the keys grow, because each
stream repeats them.

Keys cannot poison reuse, because a contract cannot have both key flows and saved steps. No key is
sent if any permit adds a minimum group size.

## Measured

Commit ec9678a, with consent, on one shared 32-core machine at a load average of about 20 to 40. Three
owners of five nodes held 23 million payments, and the escrow computed on one thread. The variants
alternated, three times after a warm-up, and every result equalled pooled DuckDB's.

| Query | Keys shared | Seconds | Released by owners, MB | Keys sent, MB |
|---|---|---|---|---|
| Totals by watchlisted account | No | 2.23, 2.67, 2.64 | 276 | 0 |
| | Yes | 0.23, 0.45, 0.22 | 1.5 | 1.0 |
| Each payment to a watchlisted account | No | 1.67, 1.85, 2.56 | 756 | 0 |
| | Yes | 0.44, 0.32, 0.38 | 3.4 | 1.0 |
| Large payments to high-risk accounts | No | 0.32, 0.29, 0.40 | 4.7 | 0 |
| | Yes | 0.48, 0.53, 0.53 | 1.2 | 7.2 |

As in the prototype, keys win 5 to 11 times on an unfiltered large side, and lose 1.7 times on a
filtered one.

## Checks

The simulator treats the request's departure as a release. Six mutations are detected: no fence at
the escrow, a confirmation without a reset, no revocation guard, no log record, keys from an
incomplete source, and keys under a minimum group size.

The first two were missed at first. The revoking member was an owner, so it refused its own pull,
which ended the attempt and reset the other streams. The scenario now revokes at a member that holds
no table.

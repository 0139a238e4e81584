# The fixed cost of an analysis

## The problem

The first working version spent 1.3 to 2.0 CPU-seconds in node processes on one 25-bank analysis
(`mule_fan_in`, 100,000 rows per bank, 27 banks of 5 nodes), against 0.4 to 0.6 s in the workers that
touch the data. The estimate before building was 0.2 s: 750 replica operations at about 200 µs, plus
signatures.

## What the profile showed

The first guess was signatures, since 25 owners each verify 25 permits. They are 83 ms, under a
tenth. A sampling profile over all nodes was flat: SQLite 250 ms, sockets and TLS 200 ms, the event
loop 140 ms, and nothing else above 20 ms. A call that costs 90 to 145 µs between two busy processes
cost about 1.4 ms here, handler included. Each message wakes one of 135 processes whose caches are
cold, and which handles one message and sleeps again. Ledger batching never starts, because one bank
sees only about ten operations a second.

So the cost follows the number of messages, and there were 1,380 per analysis. Only 155 were between
banks. 371 were background copies to spare replicas, and 217 were anti-entropy.

## Changes

Medians of 30 to 40 runs in a row. Rows 1 and 2 ran on a 32-core machine at load average 37, and the
others on an otherwise idle 8-core virtual machine, so compare only within those groups. Changes that
share a row are [timed one by one](ablations.md) on later code.

| | Change | Calls | Node CPU | Latency |
|---|---|---|---|---|
| 1 | First version | 1,380 | 2,043 ms | 287 ms |
| 2 | Copies wait 250 ms (371 to 109 calls); anti-entropy every 5 s (217 to 111); permit returns need no acknowledged write (120 fewer); all callers prefer one node per member | 850 | 1,358 ms | 210 ms |
| 3 | The same on the idle machine, with cheaper anti-entropy | 780 | 1,184 to 1,305 ms | 284 to 312 ms |
| 4 | Cached catalogs (75 fewer); returns travel with permit requests (50 to 8); one write for an attempt's releases; unacknowledged release closures; copies wait 1 s; anti-entropy every 15 s (79 to 13) | 460 | 997 ms | 282 ms |
| 5 | Inline sync while the disk takes under 4 ms | 460 | 936 ms | 268 ms |

Row 4 removed 41% of the calls but only 20% of the CPU. The second guess, that cost is simply
proportional to calls, was also wrong: the calls removed were the cheap ones, and every record is
still inserted on five replicas. Row 5 is within the spread of row 3, but the sync threads' CPU, which
is counted separately, fell from 111 to 44 ms.

**One node per member.** Spreading callers over a member's five nodes made five sender workers, five
plan caches and five times the connections, all cold. Now a node reports that it is busy when its own
event loop uses over 70% of a core, and only then do callers spread. The first signal was the number
of proposals in flight. That fired whenever the machine was overloaded, which is when spreading
costs most and gains nothing.

**Catalogs.** They were fetched at every submit (3 calls per owner, and one round trip). A gateway now
keeps one for 30 s. A change invalidates the copies before it is acknowledged, and a binding error
refetches them. A lost invalidation can cause a refusal, but no release.

**A cold standby.** Preferring one node leaves the next one without a planner, so a failover paid for
starting one. A node now records each plan that it has verified in its member's ledger. With an
owner's first node paused (8 trials, 9 owners, load average 46 to 58), approval took 254 to 449 ms
before and 192 to 306 ms after, while the unpaused time was 25 and 61 ms in those two runs. The whole
run did not measurably improve (median 522 and 526 ms), as the machine was slower in the second.

## Later

The execution permit now [shares a call with the approval](delegated-approval.md), and
[MACs](permit-macs.md) replace the owners' signature checks.

## A hot owner

Through gateways, `python -m bench t6` measures mostly the requesters, which record, approve and close
each run. It now also sends signed proposals straight to the owner. A profile of that, at about 1,300
approvals a second, put 36% of a node in anti-entropy, 25% in checkpoints and 5% in the approval
handler. Anti-entropy has since been fixed. On a shared machine at load 35 to 45 an approval then cost the
five nodes 3.9 to 4.8 ms, against the 2.5 ms that 2,000 a second allow.

A flood of 128 concurrent proposals from one member changed the others' p99 by factors of 0.7 to 1.3
in six runs with 6 banks, and by 1.4 and 2.7 in two runs with 12 banks on a busier machine. The earlier
3.5 was measured with the flood and its victims in one client process.

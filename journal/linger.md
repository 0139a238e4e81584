# Sharing ledger batches under load

This mechanism was [removed later](wave-control-plane.md#lingering-is-removed).

## Problem

The roofline assumes that messages arrive in batches. Counters in every node showed that they do not, even
in a wave. Per analysis, with 10 banks of 5 nodes on 6 cores and about 6 owners:

| | 2 analyses a second | Wave of 120 |
|---|--:|--:|
| Ledger batches with operations | 76 | 58 |
| Batches of copies | 19 | 4 |
| Syncs | 99 | 64 |
| Permit returns | 10 | 4 |
| All other calls | 19 | 23 |
| Pings | 7 | 18 |
| Records inserted, over all replicas | 435 | 480 |
| Node CPU, ms | 235 | 205 |

An owner runs four rounds per analysis: the read before its decision, the decision with the permit, the release
record, and the delivery permit. The requester and the escrow add about 15. A coordinator sent each round at once,
so rounds of different analyses rarely met. A wave's median reply took over 32 ms, nearly all of it spent waiting for a core.

## Rounds that cannot go

| Idea | Why not |
|---|---|
| Guard the decision instead of reading first | A lagging voter's stale pin can be chosen by a later classic round |
| Log the release together with the permit | The release could start after a recorded revocation, and the log would list releases of runs that another approver rejects |
| Log the first delivery permit with the execution permit | Its attempt would not exist yet at the gateway, which would answer "closed" |
| Defer closures and copies for longer | They already share batches in a wave. Under light load CPU time is not scarce |

## Options

Four rounds remain, so they have to share batches across analyses. All variants ran as simultaneous alliances
on the same 8 cores with the same analyses, because other load moved the CPU time of separate runs by a third.
The machine's load average was 80 to 125. Each row is compared with the unchanged code of its own run.

| Interval between a coordinator's batches | Batches | Node CPU, each wave |
|---|--:|---|
| 4 times the peers' reply time above 8 ms, at most 0.1 s | -31% | -9, -8, -13, -3% |
| 8 times that, at most 0.2 s | -53% | -15, -25, -16, -10% |
| 8 times the lateness of timers | -26% | -9, -10, -5% |
| 20 times that | -30% | -2, -9, -10% |
| 6 times the duration of rounds above 12 ms, at most 0.16 s, only after a late timer | -53% | -14, -13, -20% |

Reply times alone would also delay a member with slow disks, which has CPU time to spare. The lateness of timers
excludes disks and networks, but is too weak a measure, since the scheduler favors a process that has slept. So the
last row uses one for the amount and the other as a condition. With it, syncs fell from 55 to 34, decisions that
fell back to classic rounds to a quarter, and the waves' medians by 5 to 19%.

### The cost below saturation

That setting also engaged at steady load, and there it lengthened the tail, which matters most. Two simultaneous
alliances, one without lingering, took 10 random arrivals a second each, roughly half of their capacity in waves. Each
entry is one pass of 150 analyses or one wave of 90, at load average 35 to 42.

| Setting | Steady: 98th percentile | Steady: node CPU | Waves: node CPU |
|---|---|---|---|
| 6 times the duration above 12 ms | +35, +37, +9, +21% | -3, -4, -3, -2% | -17, -4, -10% |
| **8 times the duration above 40 ms, averaged over twice as many batches** | -4, +13, +22, -9% | +1, -2, +2, 0% | -2, -10, -6% |

The second is kept. It gives up about half of the gain in waves for a tail that is within the noise.

A round never waits if no other is open, if 32 are waiting, or while the node records a revocation or its fences.

## Smaller removals

- The escrow [returns the delivery permits](permits-and-revocation.md) together with its own.
- A submission that has created its run no longer reads the run's outcome. That is one round of about 38, by count.

Pings were left alone. Fewer would delay the detection of a paused node, and they are about 4% of the profile.

## The wrong guess

Half the batches were only a sixth of the CPU time: about 1.2 ms each, of 260 on that busy machine. The rest is flat.
A profile by CPU time put a quarter in storage threads, a tenth in storing records, and no handler above 6%.

# Admitting staged runs, streams and spools

## Problem

The escrow's queues counted only input bytes and memory. Descriptors, the other nodes' sessions and incoming streams grew with the number of
staged runs, and an owner spooled buckets for any number of them. On 40 hosts, a backlog drained with a fifth of the cores busy, while large runs waited for `memory`.

All figures are from four cores of a shared machine. None of these changes has been timed on real links.

## Staged runs

| Option | Verdict |
|---|---|
| Every node admits its own session | Rejected: two runs that each hold one node would deadlock |
| One queue for the whole escrow, on one node | Not built: it needs a takeover of its own |
| **Each coordinating node admits its share of the escrow's 16 runs, disk bytes and descriptors** | Chosen. The other nodes never wait |
| Wait for `stages` with a `disk` share | Rejected: an admitted run may need that share. A job with complete inputs keeps it, and skips `stages` |
| Punch holes in a stream's file for spent buckets | Rejected: a task that still reads one would see zeros. A file holds about 16 MiB instead |

The shares of two analysts are exempt, so a node coordinates at most three times its share. A takeover does not wait.
`disk` now counts only what the coordinating node itself stages, so that large staged runs leave more room for medium jobs.

One analyst's staged joins at a three-node escrow, which admits 15. One run of each row, with one release per run in all:

| Version | Runs | Peak descriptors; memory files; sockets of a node | First; median; last result (s) |
|---|--:|---|---|
| 0.6.0 | 15 | 244; 124; 96 | 1.1; 2.2; 2.6 |
| 0.6.0 | 60 | 726; 528; 243 | 3.6; 7.6; 9.1 |
| Now | 15 | 171; 35; 93 | 1.1; 2.0; 2.2 |
| Now | 60 | 217; 56; 111 | 1.6; 5.5; 7.8 |

The remaining growth was not traced. A waiting run keeps the rows that small owners have sent.

## Streams

One queue per node would let a slow owner hold every slot, and would put the largest bank's streams behind all others. Queues per owner alone
have no useful sum. So each run's largest owner has a queue of its own with 16 slots, and the others share 24. One run has 40 streams, as before.
Two shares are exempt in each queue, since a stream holds its slot while it waits at the owner. Shuffles and the part ranges of jobs without stages do not pass these queues.

A node asked a source for more buckets only once the previous ones had arrived from all sources. On 40 hosts the largest bank's spools of one run
were ready at 45 s, and 60% of their rows were requested at 77 s, after one slow replica of another bank. Each source now continues by itself, up to
32 buckets ahead. That is all of a node's buckets in an escrow of five. After the loss of a coordinating node, more rows may be released again.

## Spools

A run needs its spools at all owners at once, so any queue for them can deadlock. A run's first spool on a node waits, oldest first, until it fits in
half of the disk space above the reserve. Its further spools never wait. While one waits, the newest spool that has been idle for 10 s is deleted.
That costs a scan but no release, and every scan serves the requests that started it, so all runs finish.

## Waits for `memory`

The guess was that stages' tasks reserve far more than they use. It was wrong. With slots of 384 MiB, on one node with four:

| Holder | Reserved (MiB) | Largest resident size at its end (MiB) | Cores used per slot |
|---|--:|--:|--:|
| Task of up to 69 MiB | 384 | 445 | 0.95 |
| Task of 275 MiB | 1,152 | 801 | 0.95 |
| Task of a hot key, per share | 384 | 201 | 0.4 |
| Job without stages, of 216 to 338 MiB | 1,024 to 1,536 | 305 to 652 | about 0.3 |

Nothing holds memory while it waits for inputs. So a task that waits for `memory` mostly waits for its node's threads, which only placement can change.
A job, however, reserved its whole limit: three times its input, rounded up to a power of two, and doubled on an idle node. One of 350 MiB could stop all
stages on a node with 4 GiB, and so delay their other nodes. It now keeps that limit but reserves twice its input, since [the measured total](memory-budget.md) is bounded.

Two staged runs and six medium jobs at once, alternated three times, with checked results (s):

| | First staged run | Second staged run | Last of five medium jobs; the sixth |
|---|---|---|---|
| Before | 12.7, 13.6, 14.4 | 17.4, 18.4, 19.0 | 9.0, 9.9, 10.2; 10.6, 11.4, 10.8 |
| After | 11.7, 12.5, 11.0 | 16.7, 19.2, 15.5 | 7.9, 8.6, 7.3; 10.5, 10.8, 10.2 |

## A run's share is at most two thirds

At first, only the share of bytes had that bound. At full size, with a limit of 20,000 descriptors, one self-join's descriptors took a node's whole capacity. A run
of 68 MB of the same analyst then waited 85 s for it, and ended the wave. The bound now applies to descriptors too.

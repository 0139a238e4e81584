# Scheduling at the owner

## Problem

At full size, release 0.3.0's small analyses waited two minutes in a wave while the hosts were 20% busy. Three of
the causes were at the owner:

- One sender process ran every scan on a thread pool and wrote every stream, first come first served.
- The escrow cut each table into up to 32 slices by its stored size, whatever the filter. Most streams of
  a short window were empty, and each had a connection, a release record and a ledger write.
- The escrow's only size information was the table's size, so a lookup queued with the large joins.

The same process was also a fault: `repeat(memo, 100000000)` grew it to 15 GiB, and nothing could stop that
scan without ending every other stream.

## Who evaluates a scan

| Option | Verdict |
|---|---|
| Keep one process, and send only unbounded SQL to a killable worker | Drafted. It needs a list of bounded SQL forms and two paths, and the one process still stalls on the GIL |
| Several sender processes that each scan and own connections | Not built. TLS state binds a connection to a process, so a small request could land beside a bulk one, and a kill would still end other streams |
| **Scanners that write to a spool file, and one sender that only encrypts** | Chosen. It costs one more copy of the encoded bytes and one more call. CPU and link become separate queues in the node process |

A task is about 0.1 s of work, which bounds the wait of a smaller run without any preemption. Aggregates with
many groups are the exception, since a partial aggregate over one part barely shrinks.

The column cache and its Arrow evaluator of filters ([column-cache.md](column-cache.md)) were removed. Each scanner would have
needed its own copy, and at 4 GB a node the cache held 256 MB of the largest bank's 12 GB. The last commit that has them is cf38b7c.

## Which parts a stripe has

| Option | Verdict |
|---|---|
| Part index modulo the node count | Gives each node a stable fifth of the page cache, and needs no estimate. Rejected: it loses the order of rows, on which `LIMIT` without `ORDER BY` and positional joins depend |
| Equal shares of the parts that survive pruning, computed by each replica | Rejected: if one replica prunes differently, for example after an error, rows are lost or repeated |
| Ranges bounded by blob ids, to hide part indexes | Rejected: a snapshot can hold one part twice |
| **Ranges of part indexes that the first node proposes** | Chosen. Any increasing list covers the table, so a wrong estimate costs only time. The indexes tell the escrow about what the empty slices of 0.3.0 told it |

The estimate travels on the data connection, after the permits and its own log record, so that a revocation resets it like any
stream. A failure in the sample is swallowed: it depends on the rows, and nothing is logged yet.

## Pruning

The filter is rewritten as SQL over each part's bounds, so DuckDB evaluates the constants. That covers aggregates and
`$day - INTERVAL 7 DAY`, which the Arrow evaluator did not. On 8 parts of a million rows (one run, CPU time), a cached estimate takes 2 ms
without a sample and 17 ms with one.

Wrong guess: that `min` and `max` always come from the footer. With `read_parquet(schema = ...)`, which added columns need, DuckDB scans:
18 ms per part against 1.2 ms. The bounds are now read without that option, unless a part lacks the column.

## The link

Priority by writability alone does nothing: the sender is faster than the link, so every socket fills. The number of streams that may write at once must be
bounded. A delay-based scavenger for bulk streams would also yield to other nodes on the host, and to the receiver's other senders. It was not built, because it
needs a control loop tuned on real links. A per-run window of streams at the escrow was rejected: the largest bank's stripes would hold the window while they wait in
its queue. Instead each owner gets a number of stripes in proportion to its bytes.

## The first wave at full size

On 40 hosts and 360 million transactions (b03be47, one wave, 1% faults), the small p50 and p99 were 23.5 and 47.7 s, against 54 and 144 s for cf38b7c.
Wrong guess: that the largest bank's links were the limit. Its hosts ran at 7.5 of 8 cores for 25 s while sending 20 MB/s, and then at 4.5 cores and 35 MB/s.
`perf` on one of them gave scanners 55%, node processes 18% and receivers 10%. The causes:

| Cause | Change |
|---|---|
| A worker was demoted after 1 s of wall time and then killed. On a saturated host that hit the smallest tasks: 57 scanners started in 18 s, each with cold footers | Demotion counts CPU time |
| Every waiting stream polled its receiver 20 times a second | The interval grows to 0.4 s |
| Each stripe ran the whole fragment on a sample | The sample is counted first, which reads only the filter's columns |
| Bulk scans had half the scanners at equal CPU priority. They slowed the small ones first, and left cores idle later | A pool of their own, of the full size, at niceness 15 |

## Ranking by stream was wrong

With those four changes, and with the owner-local joins and partial aggregates that landed meanwhile, the next waves were no better. One (73c787e) left 52 of 300
analyses undelivered after 150 s, and its cause was not isolated. In the next, the small p50 was 29 s and five small analyses were undelivered after 60 s. A log of every scanner call's CPU time showed why:

- Striping makes streams equal. A medium run's stripe of 25 MB went ahead of a small run's 35 MB of accounts, which was also demoted to the bulk pool.
- The largest bank's stripes were requested only once every other owner had sent its rows, so a run queued twice.
- At 256 MiB, the small analyses that read all accounts ran in stages, and so as bulk.

Now a stream has the rank of all its owner's stripes, and a byte of output counts 20 times a filtered byte instead of 4. An owner's stripes start at once while the estimates so far are below half of
the limit for stages, which is 512 MiB. Aggregating tasks cover 6 million rows instead of 20. Together (one wave, no faults, not measured one by one) the p99 were 38, 67 and 95 s, and the small p50 19 s.
Estimates still took 29 of the 302 CPU-seconds of one host's scanners, so a stripe now takes its size from the first estimate instead of a sample of its own.

## Niceness is not a priority

Release 0.5.0 dropped `SCHED_IDLE`, because it [starved large runs](bugs/idle_priority_starves_large_runs.md).

All figures from here on are single waves on the testbed, without faults. Equal runs differ by about 15%, and hosts of one cluster by a factor of 1.8 in
a CPU loop. Other changes landed between the rows, so a row shows what the profile explains, not an isolated gain.

A sample of each process's run-queue wait showed the cause of the small p99. While five small scanners waited for a core, scanners at niceness 15
held two of the eight, and the small ones got two. The kernel balances weights over cores, and leaves a core to whichever threads are on it. A core that
runs only `SCHED_IDLE` threads counts as idle, so a waking thread takes it.

| Design | Small p50, p99 | Medium p99 | Large p99 |
|---|---|---|---|
| Bulk workers at niceness 15 (246ee71) | 20.8, 46.8 | 80 | 79 |
| **Under `SCHED_IDLE`**, and a process per thread for stage tasks | 11.8, 24.6 | 62 | 58 |
| With the [scan cache](scan-cache.md), two estimators and the [faster control plane](wave-control-plane.md) | 11.4, 21.7; 12.2, 23.3 | 56; 55 | 65; 56 |
| Four estimators; senders at the node's priority; placement away from saturated machines | 10.8, 21.5; 8.8, 17.0 | 44; 41 | 61; 39 |
| Connections accepted in batches; bucket requests stay on their replica | 9.7, 18.6; 8.8, 20.2 | 42; 54 | 45; 43 |
| The same, and bulk streams limited to 10 MB/s while small scans wait | 10.4, 22.1; 9.5, 19.3 | 49; 49 | 54; 47 |

The last row was rejected, and is `bench/alternatives/bulk_link_gate.patch`. The guess was that cached bulk streams take the sender's and the network's CPU time from small scans.

- **Two estimators were a wrong guess.** Fewer processes load fewer footers, but each call waited 90 ms for a core, and that queue alone held small runs for about 17 s. Estimates still cost
  8 to 18 CPU-seconds per host and wave. Half of that is each process's first look at a footer or a statement.
- **The node accepted one connection per iteration of its event loop.** Handshakes then took over a second, 373 times in one wave, and each started the request on another replica.
- **A late ping on a full link moved bucket requests to another replica,** which began to hash the whole stripe, and was cancelled. One host lost 71 scan tasks and their scanners that way in a wave, and none afterwards.
- **Escrows on the largest bank's hosts** took 46 to 62 CPU-seconds of one. A probe now reports a saturated machine. On two hosts that left 12 to 35 in five waves, and 58 and 72 in a sixth: runs are placed in the
  first two seconds, when the load has barely begun.
- **Fresh memory is expensive on these virtual machines:** 3.4 s per GiB that the guest had given back, against 0.5 s. Page allocation was 19% of a saturated host. Huge pages do not help with that.

## Unequal replicas

Stripes are equal, so the slowest host ended every run: in one wave a host was idle after 20 s, and its neighbor after 36.

| Design, two waves each | Small p99 | Medium p99 | Large p99 |
|---|---|---|---|
| As in the fifth row above | 18.6, 20.2 | 42, 54 | 45, 43 |
| Bulk scans start only on scanners that small ones leave unused | 21.0, 18.8 | 51, 48 | 56, 39 |
| **The same, and a stripe that lags behind most others also starts on the next replica** | 17.7, 17.8 | 41, 41 | 42, 40 |
| Neither, with the node's [short time slice](wave-control-plane.md#a-third-design-a-short-time-slice) | 19.1, 19.9 | 43, 50 | 46, 48 |

The third row released no more bytes than the others. The second gained nothing by itself, and stays only because the third was measured with it. The stripes of a run in
stages do not move, since five escrow nodes would have to agree on the new replica. [Offloading](scan-offloading.md) later replaced the second request.

## Smaller changes, not measured by themselves

Each followed from a profile of the largest bank's host, and landed with the scan cache.

- A node remembers valid signatures by key, message and signature. Permits took 8% of its samples, and still took 6.5% afterwards, since most permit sets reach a node only once.
  The roster and the ledger are consulted for every request as before.
- The supervisor lists a worker's spill files only after its first 0.5 s. Its checks took 7% of the samples.
- A scanner keeps 256 MiB of freed heap, and stays alive up to 640 MiB instead of 512. Bulk scans still faulted in 10 MB or more per part afterwards.

The rule that moves a starved bulk stream to the other pool has no test. It applies only once a late output arrives, and then to the stream's later tasks.

# The targets that release 0.3.0 missed

T1 to T9 are [the targets of release 0.3.0](README.md#names).

[figures-0.3.0.md](figures-0.3.0.md) has the figures, and [roofline.md](roofline.md) the floors. Where a
cause is a guess, the entry says so.

## Where the work started

Commit 93516e8 on an idle machine at scale 0.05, three runs each:

| Load | Finding | Led to |
|---|---|---|
| 12 analyses a second | Nodes used 520 to 770 ms of CPU per analysis, senders 110 to 130, and all else under 100 | [A redo log](redo-log.md), [a fast quorum](fast-quorum.md), [delegated approval](delegated-approval.md), [MACs](permit-macs.md), [a column cache](column-cache.md) |
| A wave | 22 to 31 s with 15 to 18 cores busy. Node CPU doubled, and the slowest runs were approved after 16 to 25 s. The guess was the shared disk | The redo log. Waves now keep 21 to 26 cores busy, and take 6.7 to 9.0 s on twice the data |
| 1% paused | One analysis waited 8 s, the whole pause of an owner's node | [Completing its decision](paused-approver.md). The slowest small analysis of 1,267 now takes 0.64 s |
| 3 times capacity | Throughput fell to 0.23 to 0.27 of capacity, with timeouts and no retryable answer | [A congestion window](overload.md): 0.64 to 0.93, and one timeout |

Each linked entry, or [ablations.md](ablations.md), says what its change gained by itself. *Before* means release
0.2.0, whose figures are from other hosts and were not alternated with the current ones.

## T1 and T2: met

T1's medium class missed in one pair of passes (1.70), where the p99 of 95 analyses is their maximum. The slowest
small analyses of two passes with faults, 0.53 and 0.64 s, spent 0.32 and 0.23 s before the run was recorded. In the second,
node 0 of the requester was paused. T2's margin is thin: 0.46, and 0.47 on another host at `27ea6b8`.

## T3: CPU per analysis

**Gap.** At scale 0.02, four times Trino's efficiency allows 216 ms and half of pooled DuckDB's 174 ms. An analysis
uses 519 ms (557 before). At scale 0.1 the limits are 324 and 406 ms, and it uses 600 (866 before). The ratio
to Trino at 0.1 still fell, from 3.29 to 2.19: Trino needed 1.3 s per analysis here, and 3.2 s in the earlier run,
with the same configuration. Why it differed is not known.

**Profile.** Node processes are 68% and 62% of that. In a wave their event loops spend 37% in the ledger and 33% in
the transport, and no function has over 5% ([ledger-cpu.md](ledger-cpu.md)). Senders and receivers are 22% and 26%
([large-streams.md](large-streams.md)).

**Roofline.** About 67 ms in nodes, if their messages came in batches. With the workers as they are, scale 0.02 would
then cost 235 ms and still miss both limits. Scale 0.1 would cost 296 ms and meet both.

**Tried.** [Lingering](linger.md) halves a wave's batches and saves a sixth of node CPU. [Cheaper ledger
operations](ledger-cpu.md) save 5 to 14%, and [cheaper wake-ups](transport.md#a-call-that-wakes-its-process) about 4%
of an event loop. Three ways to remove one of an owner's four ledger rounds are unsafe ([linger.md](linger.md)).

## T4: a large join

**Gap.** 1.79 times pooled DuckDB at 5 GB (2.34 before, after one warm-up run instead of three). The target allows 1.28 s,
and it takes 1.53. A cold first run takes 2.64 s. With Trino's runs in between the ratio is 2.30, and the
receivers use 7.8 s of CPU instead of 3.0. A guess is that staging then touches memory that the host must supply again.

**Profile.** 18.4 s of CPU: 10.6 in the job, 4.4 in senders, 3.0 in receivers and 0.5 in nodes. Staging does not overlap
with the job, and ends with the largest owner, which has 26% of the rows ([compute.md](compute.md#a-warm-worker-for-large-jobs)).

**Roofline.** Pooled DuckDB's 0.85 s, 0.1 s of fixed cost, and 7.4 s of stream CPU on 32 cores, which is 0.23 s: 1.4 times.

**Tried.** A warm worker, huge pages and allocator settings, which halve a repeated job's CPU time; [faster
senders](large-streams.md); and earlier the column cache, narrowed columns and inlined CTEs.
[Partitioning](partitioned-joins.md) gains nothing on equal cores.

## T5: revocation at peak

**Gap.** The slowest of 30 took 31 times the slowest idle one, and the medians differ by 34. It is within the guide of 1 s. In
29 samples 179 or 180 runs were unfinished. The earlier 63 came from a benchmark whose later samples may have had little load.

**Profile.** The 200 runs saturate the machine, and the revocation waits for the busiest escrow node to get a core
([permits-and-revocation.md](permits-and-revocation.md#revocation-at-peak-second-attempt)).

**Roofline.** One synced write, one round trip to the holders, and one write to close the permits: the idle 15 ms. With
cores to spare, on 40 machines, revocations of one analysis took at most 0.41 s in waves and 0.27 s under steady load.

**Tried.** One call per peer, a start at a spare node, and no wait for killed workers each lowered the median by 29 to 55%
on a shared machine. Three ways of ordering work within a node gained nothing, and were removed.

## T6: a hot owner

**Gap.** 1,654 approvals a second (1,057 before). An approval costs 2.4 to 2.5 ms of CPU, at which five cores would reach 2,000,
but only about four are busy. After 100,000 more contracts it costs 3.2 to 3.7 ms, and takes 1.45 times as long
(1.74 before). Simultaneous runs on a shared machine had shown only 1.15 to 1.20 in CPU time, so that estimate was too low.

**Profile.** The ledger has 47% of the event loops, the transport 28% and the approval 24%. The growth is in checkpoints,
since an approval dirties two random index pages ([key-index.md](key-index.md)).

**Roofline.** Rules take 50 µs and a signature check 87 µs. The rest is storing each record five times. Without any index in
random order, SQLite's share would be flat, at 40 µs per replica against today's 90 to 150.

**Tried.** An index in digest order halved SQLite's time, and a filter of stored digests saves about 5%. Larger caches, pages and logs gained little.

## T7: reuse

**Gap.** 2.82 times at 5 GB (1.66 before). Reuse fell from 430 to 331 ms. Part of the better ratio is no gain:
recomputation took 934 ms against 711 on the earlier host, and the cause was not examined.

**Roofline.** The query over preloaded batches, consent and delivery take about 115 ms, which is 8 times. On one machine
the target is out of reach. Over a link, recomputation would also transfer its input; that was not measured.

**Profile and tried.** The job is limited by page faults and GIL handoffs. [reuse-speed.md](reuse-speed.md) times each change,
and finds that the regression that was suspected earlier was not in the job.

## T8: 1,000 nodes

**Gap.** At half of capacity, about 30 analyses a second, the ratios between the median passes were 0.96, 0.94 and 1.08. That is weak
evidence: passes varied by a factor of two, and the 200 nodes had a small median of 174 to 280 ms.

At 10 a second they were 1.30, 0.96 and 1.62, with three large analyses per pass. Pooled, they were 0.50, 0.90 and 1.20 (1.51, 1.80 and
1.32 before), but only because the first pass of the 200 nodes had a small p99 of 664 ms, against 170 and 181. The small median was
132 ms against 110, and nodes used 449 to 484 ms of CPU per analysis against 369 to 409. An idle node has 21.7 MB (28.8 before).

**Profile.** The slowest analyses are a rare requester's, whose gateway opens a TLS connection to each owner, or wait
for an owner's first plan of a template ([cold-members.md](cold-members.md)). [idle-memory.md](idle-memory.md) splits a node's memory.

**Roofline.** A ratio of 1, once every pair of members has met.

**Tried.** Four changes to a first analysis save 55 ms on loopback and 170 ms at a 30 ms round trip. Two
[earlier ones](ablations.md#cold-members-for-t8) do not move the p99 on one machine.

## Three times capacity

Throughput was 0.64 of capacity in the first pass, and 0.90 and 0.93 in the next two. Accepted analyses had medians of 9.3, 6.1
and 5.7 s. Arrivals are accepted until the first slow approval is seen, and refused clients retry on the same cores
([overload.md](overload.md)). One submission of the first pass had no answer within 5 s. Revocations took at most 0.17 s,
and afterwards the small median was back at 0.14 to 0.20 s.

## Benchmark mistakes

- The first alternated comparison measured a commit in which no worker could start, and was repeated.
- The host of release 0.2.0's comparison became contended: in one run, the virtual CPUs waited 2,244 s in all, against
  8 s in the first. T3 and a 10 GB T4 then hit their 240 s limits, and were repeated on another machine, T4 at
  5 GB. Scale 0.1 ran instead of the planned 0.2, and T2, T5 and T6 were not repeated.
- An earlier T4 ratio of 1.57 was flattered by other load, which slowed DuckDB more than the product.
- T5 waited for all submissions, which the congestion window of the previous sample spread until the load was gone.
- One warm-up run left both Trino and the product about twice as slow in T4's first timed run.
- T8 at half of capacity was stopped by its time limit in the idle phase, before it printed its pooled percentiles.
- T3 was not run at scale 0.2.

# The missed targets

[Performance](../docs/performance.md) has the figures, and [roofline.md](roofline.md) the floors. Where a
cause is a guess, the entry says so.

## Where the work started

Commit 93516e8 on an idle machine at scale 0.05, three runs each:

| Load | Finding | Led to |
|---|---|---|
| 12 analyses a second | Nodes used 520 to 770 ms of CPU per analysis, senders 110 to 130, and all else under 100 | [A redo log](redo-log.md), [a fast quorum](fast-quorum.md), [delegated approval](delegated-approval.md), [MACs](permit-macs.md), [a column cache](column-cache.md) |
| A wave | 22 to 31 s with 15 to 18 cores busy. Node CPU doubled, and the slowest runs were approved after 16 to 25 s. The guess was the shared disk | The redo log. Waves now keep 20 to 26 cores busy, and take 11 to 12.5 s on twice the data |
| 1% paused | One analysis waited 8 s, the whole pause of an owner's node | [Completing its decision](paused-approver.md). The slowest small analysis of 561 now takes 0.58 s |
| 3 times capacity | Throughput fell to 0.23 to 0.27 of capacity, with timeouts and no retryable answer | [A congestion window](overload.md): 0.72 and 0.86, and no timeout |

Each linked entry says what its change gained by itself, or that it was not timed alone.

## T1: met when pooled

The small p99 of single passes was 404, 410 and 492 ms with pauses, and 218, 370 and 307 ms without. A pass
has about 190 small analyses, so its p99 is its second slowest. The four slowest took 0.46 to 0.58 s. In three of
them, a node of the requester or node 0 of an owner was paused. On
[real machines](real-machines.md) the ratios were 1.24, 1.29 and 1.74, and the tail is a wait at the escrow.

## T3: CPU per analysis

**Gap.** At scale 0.02, four times Trino's efficiency allows about 200 ms and half of pooled DuckDB's 160 ms.
An analysis uses 557 ms. At scale 0.1 the limits are 730 and 400 ms, and it uses 866. Both ratios improve with
the input, and no larger scale was run.

**Profile.** Node processes are 73% and 59% of that. Their profile is flat: the interpreter has 42%, and
syncs 13% ([redo-log.md](redo-log.md)).

**Roofline.** About 67 ms in nodes, if their messages came in batches. Even then, with the workers as they
are, scale 0.02 would cost 215 ms.

**Tried.** The changes above. Against the first version, CPU per analysis is about half.

**Next.** Fewer ledger operations per owner, since each costs a wake-up on three replicas.

## T2: borderline

The one run beside Trino gave 0.49 on a contended host, which may have favored either system. The quiet
median of 103 ms would be 0.45 of the 229 ms that Trino took in an earlier run, but not side by side.

## T4: a large join

**Gap.** 2.34 times pooled DuckDB at 5 GB, down from 2.7. The target allows 1.41 s, and it takes 2.21.

**Profile.** At best, the escrow's job alone takes 1.06 s ([compute.md](compute.md)). Staging took 0.3 s for
3 GB ([streams.md](streams.md)), and does not overlap with the job, because every input is verified first.

**Roofline.** Pooled DuckDB's 0.94 s, 0.1 s of fixed cost, and 2.3 GB through both ends of the streams at
390 MB/s per core, which is 0.2 s: 1.3 times.

**Tried.** A receiver per stream, the column cache, narrowed columns, inlined CTEs, and loading segments in
groups. Huge pages failed. [Partitioning](partitioned-joins.md) gains nothing on equal cores.

## T5: revocation at peak

**Gap.** 63 times an idle revocation, on a contended host. It did not improve on the earlier 60.

**Profile.** No step dominates. Each of six takes 1 to 4 ms when idle, and up to 800 ms while the node waits
for a core or the disk ([permits-and-revocation.md](permits-and-revocation.md)).

**Roofline.** One synced write, one round trip to the holders, and one write to close the permits. On real
machines, revocations of one analysis during waves took at most 0.83 s.

**Tried.** Three ways of ordering work within a node, without a measurable gain. All were removed.

## T6: a hot owner

**Gap.** An approval costs the owner 4.0 ms of CPU, and 2,000 a second on five cores allow 2.5. After 100,000
contracts it cost 7.5 ms. That is one run on a contended host, so part of the rise may be the host's.

**Profile.** The approval handler was 5% of a node, anti-entropy 36% and checkpoints 25%
([control-plane.md](control-plane.md)). In a large ledger each random key dirties a page of its own.

**Roofline.** Rules take 50 µs and a signature check 87 µs. The rest is storing each record five times.

**Tried.** Anti-entropy left the profile. A larger page cache and a larger WAL saved at most 14% of a
checkpoint ([redo-log.md](redo-log.md)). The fix would be an index that is written sequentially.

## T7: reuse

**Gap.** 1.66 times at 5 GB, down from 3.0: recomputation fell from 1.42 s to 711 ms, and reuse only from 472 to
430 ms. **Reuse has regressed** since commit 6ed4f84, where it took 0.30 s. It took 0.46 s once segments were
loaded in groups, and the smaller prefetch window did not restore it. The cause is not confirmed. The final run
shared its machine with T8's 1,000 idle nodes.

**Roofline.** Ten times would be about 100 ms, which is the fixed cost of any 25-bank analysis. On one machine
the target is therefore out of reach even if the query were free. Over a 1 Gbit/s link, recomputation
would also have to transfer its input; that was not measured.

**Profile and tried.** The reusing job needs 1.3 s of CPU but is limited by page faults and the GIL. Stripes,
packing and groups are timed in [compute.md](compute.md).

## T8: 1,000 nodes

**Gap.** p99 ratios of 1.51, 1.80 and 1.32, in one run of three passes per size. The small median is 134 ms
against 111. On [real machines](real-machines.md) the small ratio was 1.5 and 4.3.

**Profile.** An analysis costs 680 to 790 ms of CPU against 604 to 664. Planners account for 33 to 48 ms of that
against 5 to 8, and nodes for 554 to 641 against 505 to 561. So a rarely used bank still plans templates that it
has not seen, and probably opens new connections.

**Idle memory is now missed too:** 28.8 MB per node, where an earlier version had 21.7 MB after about a fifth
of the analyses. The [redo log](redo-log.md) keeps more memory after load; the two causes were not separated.

**Roofline.** A ratio of 1, since an analysis involves only its own members.

**Tried.** One TLS context for all members, and data connections that open while permits are requested.
Neither was timed against this target.

## Three times capacity

Throughput is 0.72 and 0.86 of capacity, and accepted analyses have a median of 6 to 9 s. Arrivals are accepted
until the first slow approval is seen, and refused clients retry on the same cores
([overload.md](overload.md)). In the arrivals that followed, the small median was back at 0.15 and 0.25 s.

## Benchmark mistakes

- The first alternated comparison measured a commit in which no worker could start, and was repeated.
- The host of the final comparison became contended: in one run, the virtual CPUs waited 2,244 s in all, against
  8 s in the first. T3 and a 10 GB T4 then hit their 240 s limits, and were repeated on another machine, T4 at
  5 GB. That left time for scale 0.1 and not the planned 0.2, and none to repeat T2, T5 and T6.
- An earlier T4 ratio of 1.57 was flattered by other load, which slowed DuckDB more than the product.

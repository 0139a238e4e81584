# The missed targets

[Performance](../docs/performance.md) has the figures, and [roofline.md](roofline.md) the floors. The
profiles cited here were taken while each part was built, not during the final runs. Where a cause is
a guess, the entry says so.

## T2 and T3: fixed cost

**Gap.** T2 needs 115 ms and takes 145. T3 needs 249 ms of CPU per analysis to be four times as
efficient as Trino, and 154 ms to reach half of pooled DuckDB. It uses 860 ms.

**Profile.** Flat: SQLite, sockets with TLS, and the event loop, in processes that wake for one message
([control-plane.md](control-plane.md)). Signatures are under a tenth.

**Roofline.** About 120 ms in nodes, 100 ms for streams and up to 77 ms for the query. That is near the
Trino target and twice the DuckDB target, so at scale 0.02 the latter is out of reach. Larger inputs
should favor both ratios, but T3 was not run with them.

**Tried.** Calls fell from 1,380 to 460 per analysis, and stream CPU from 46 to 25 ms
([streams.md](streams.md)). Against the first version, analyses per core-hour rose 1.6 times and the
small median fell by 39%. T2 did not move beyond its spread. A likely reason is that the removed calls
were background work, which idle cores absorbed, while the nine syncs in series remain.

**Next.** Fold the execution permit into the approval, and cache encoded fragments at the owner.

## T4: a large join

**Gap.** 2.7 times pooled DuckDB. A ratio of 1.57 measured earlier was flattered by other load, which
slowed DuckDB more than the product.

**Profile.** Staging is about a third of the time and does not overlap with the join, because every
input is verified first ([streams.md](streams.md)). The rest is still well above DuckDB's time, and was
not profiled on the idle machine.

**Roofline.** Streams add about 6 ms per 3.2 MB to the scan that DuckDB also does, and twice the floor is
measured. The target allows 0.45 s on top of DuckDB, of which the fixed cost takes 0.1 s.

**Tried.** Reserving memory from the staged size stopped a needless spill ([overload.md](overload.md)).
[Partitioning](partitioned-joins.md) gains nothing on equal cores.

**50 GB.** On [real machines](real-machines.md), a join to accounts completed and the self-join ran out of
disk. Neither was run on the 32-core machine.

## T5: revocation at peak

**Gap.** 60 times an idle revocation. The idle one takes 10 ms (at most 21), so the target allows
210 ms. The median of three loaded ones was 461 ms, and the slowest 1.29 s.

**Cause, not profiled.** A revocation of one analysis during a wave is about as slow (medians of 205 to
356 ms). That points to queueing in busy nodes, not to the number of flows. With the escrow paused it
was faster, which agrees: no computation then competes for the cores.

**Roofline.** One synced write, one round trip to the holders, and one write to close the permits.

**Tried.** Either end can close a permit ([permits-and-revocation.md](permits-and-revocation.md)), and
workers run at a lower priority than nodes. No change was timed against this target.

## T6: a hot owner

**Gap.** A decision costs the owner 3.2 to 3.9 ms of CPU, and 2,000 a second on five cores allows 2.5.
The measured 411 a second kept only 1.6 of the owner's cores busy, so it is limited elsewhere; the
single client process is a suspect.

**Roofline.** Rules take 50 µs. The cost is the decision's Paxos round, which writes on five replicas.
It was not profiled separately.

**Tried.** A node handles four proposals of one member at a time ([overload.md](overload.md)). A flood
raised the others' p99 9.3 times in an early run on a small alliance and a busy machine, and now 3.5
times. The two runs are not comparable. The others' median rises only from 67 to 88 ms.

**100,000 stored contracts** have no figure: the one attempt hit its 325 s limit while still storing them.
[long-history.md](long-history.md) times other operations at that size.

## T7: reuse

**Gap.** 3.0 times at 5 GB and 2.0 at 1 GB. Ten times would be 142 ms at 5 GB.

**Roofline.** A reusing run still needs every approval and permit, and a 25-bank analysis over small
tables already takes 145 ms. With recomputation at 1.42 s on loopback, ten times is therefore out of
reach even if the query were free. A slow link changes that: recomputation releases 912 MB uncompressed.

**Profile and tried.** Half of a reuse's CPU is the query over the saved rows. Four changes to saving
and decryption are timed in [streams.md](streams.md).

**Unexpected.** The saving run took 3.3 s at 1 GB and 16.3 s at 5 GB, against 0.45 and 1.42 s for the
other query without saving. It releases twice the bytes, which explains only part of that. The rest
was not profiled.

## T8: 1,000 nodes

**Gap.** The small class has a p99 ratio of 1.28 in one run of about 120 analyses, which is within the
spread between runs (355 to 427 ms for the same configuration). The medians are clearer: 187 and
278 ms, with 45% more CPU per analysis.

**Cause, a guess.** The same load over five times the banks meets more cold connections (about 5 ms of
CPU each), workers and plan caches, and the warm-up was 200 analyses for both sizes.

**Roofline.** A ratio of 1, since an analysis involves only its own members. Nothing was tried.

## T1: met, with an unexplained run

One run (`t1 --seconds 20 --warm-up 100 --rate 12`, directly after a wave) had ratios of 0.65 to 0.77,
only because its pass without faults had a p99 of 2.3 s. Its medians were normal. A ledger checkpoint
that blocks a busy node ([ledger.md](ledger.md)) would fit, but that was not confirmed. Its ratios
are no evidence for the target.

## A benchmark mistake

The first alternated comparison measured a commit in which no worker could start, and its output filter
dropped the outcome of the first version's waves. The comparison was repeated after a three-bank analysis
had passed. The first version's wave was rerun once: it does not always collapse on an idle machine, but
12 of 300 were not delivered, and it used 814 CPU-seconds against the current 254 to 273.

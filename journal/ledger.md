# Ledger: quorum operations without a leader

Figures are from one shared 32-core virtual machine with ext4 on a virtual disk, Python 3.11.7 and
SQLite 3.40.1. Other work ran at the same time (load average 10 to 50), which inflates CPU time too.
Trust the ratios of alternated runs. `python -m bench.ledger` repeats them. Its unit, an
"analysis", is one owner's share of one: a `read_last`, a `decide` with two keys and two appended
records, three guarded appends and three published closures. That is 10 records and 19 kB of values,
on five processes with TLS and real syncs. CPU is summed over all five.

## Problem

A revocation must be ordered against permits, and must survive a minority of old or empty disks. A
25-bank analysis waits for 25 ledgers, so a leader election in any of them would set its p99.
Preliminary measurements gave 1.2 s for a failover in etcd, and showed that it returns a revoked
approval after one disk is rolled back. Consent needs no total order, so any node coordinates and
the first majority decides. [A later comparison](ledger-against-etcd.md) measures both.

## Which replicas get an operation at once

Each operation goes to the two lowest-numbered responsive peers. The others get the stored records
later as copies, with no guard lookup, sync or acknowledgment. A round that is still open at a 40 ms
tick goes to everyone, so the hedge needs no timer of its own.

| Three alternated runs, CPU ms per analysis | 1 in flight | 16 in flight |
|---|---|---|
| Every operation to all five | 26.4, 25.8, 23.7 | 7.0, 7.3, 6.7 |
| Majority first (kept) | 19.6, 19.6, 20.9 | 6.4, 6.1, 6.0 |

The price is one hedge delay when a preferred peer pauses. With a peer stopped during the run, the
slowest analysis took 84, 128 and 193 ms in three runs, against a median of 14 to 23 ms. A peer has
at most two batches in flight and 4 MB of queued copies; anti-entropy repairs what is dropped.

A query carries the checksums of the coordinator's own matches, and a peer returns only
differences. So no read ships a value that the coordinator holds, and an empty difference from the
whole quorum proves that no write-back is needed.

## The first fast round of `decide` needed all replicas

[A fixed quorum of three](fast-quorum.md) has since replaced it.

Textbook Fast Paxos needs four of five. That is unsafe here. Let v be chosen by A, B, C and R, while
E voted for w. A had once voted for w, lost its disk, and voted for v; now A is restored from the
backup that holds w, and R is wiped. Two lost disks are within the fault model, yet recovery sees two
votes for each value, exactly as if w had been chosen. With all five in the fast quorum, every
intact replica holds the chosen value, and intact replicas are a majority. The scenario
`restore_conflicting_fast_vote` showed that recovery must then count the votes.

If any peer is late or has failed, the coordinator starts with classic rounds.

| Three alternated runs | p50 ms, 1 in flight | CPU ms, 1 in flight | CPU ms, 16 in flight |
|---|---|---|---|
| Classic rounds only | 15.5, 18.8, 17.3 | 22.5, 21.9, 17.0 | 5.8, 5.4, 5.7 |
| Fast round first (kept) | 11.3, 12.3, 15.9 | 19.6, 19.6, 20.9 | 6.4, 6.1, 6.0 |

The guess was that one round would also be cheaper. Under load it costs about 10% more CPU and 25%
more written bytes, because it makes the two spare replicas sync. It stays because several decisions
lie in series on a run's critical path, and a classic one takes three syncs in series with its appends.

Two rules were added after the simulator found runs that never ended (see `simulation.md`). A vote
names the records that were appended with its proposal, and whoever adopts the vote writes them to a
majority first. And a replica whose vote has had no record for 3 to 6 s finishes the decision itself.

## Boot ids are records

A quorum counts only replies with equal hashes of the known boot ids. The set grows with each boot.

- A counter for each node would bound it. But a rolled-back node can pick a counter below that of a
  boot that died half announced, and repairing that needs a second recovery. Rejected on paper.
- Kept: each boot id is a ledger record, and the hash is the stored XOR of their digests. A mismatch
  starts an ordinary incremental pull. Nothing costs more as the set grows, except 1 row per boot.

A cursor into a peer's log is (that peer's boot id, sequence). The peer stores where each of its
boots ended, and clamps the cursor there. An unknown boot id restarts the pull from zero, so only a
rollback or a wipe costs a full listing. Restart to active took 42 ms with about 2,000 analyses
stored and 43 ms with 10,000 more.

Recovery from all peers also requires a majority of initialized disks. Without that rule three blank
nodes would start an empty member, which is how a wrong mount would lose every revocation.

## Anti-entropy

The first version listed each new key on all 20 directed pairs of replicas. It was assumed to be
negligible, until a benchmark that started just after loading 1,000 analyses showed twice the usual
CPU. Now the notification carries 64-bit fingerprints from memory, and keys are listed only from the
first unknown one. In the same change the sync moved from a `ThreadPoolExecutor` to a plain thread
with a queue; [ablations.md](ablations.md) times the two apart.

| Two alternated runs of 7 s, CPU ms per analysis | 1 in flight | 16 in flight |
|---|---|---|
| Key listings, executor | 21.2, 23.2 | 9.1, 9.1 |
| Fingerprints, plain thread (kept) | 17.6, 17.5 | 6.6, 6.7 |

## The first storage design

[A redo log](redo-log.md) has since replaced it, and removed the stalls below.

All writes share one open transaction. It is committed when a reply needs it, or after 1 s. SQLite
runs in WAL mode with `synchronous = NORMAL`, and a thread syncs the log, so that a slow disk does not
stop the event loop. A read waits for a sync only if it touches an unsynced record.

| Page size, two runs | Written kB, 1 in flight | Written kB, 16 in flight | CPU ms, 16 in flight |
|---|---|---|---|
| 4,096 | 1,076, 1,062 | 689, 686 | 6.2, 6.3 |
| 2,048 (kept) | 735, 742 | 564, 557 | 6.5, 6.7 |
| 1,024 | 577, 580 | 498, 504 | 7.8, 8.0 |

The five replicas write about six times the 95 kB of values. A separate redo log was considered and
not built: `perf` put 41% of the CPU in the interpreter, 12% in `fdatasync`, 10% in SQLite and 6% in
`pwrite`, and each random key would still dirty one index page.

### What it did not solve

- Cost is not quite flat. With 10,000 analyses (100,000 records) stored, one run with 16 in flight
  took 8.3 ms and wrote 777 kB, against 5.9 ms and 536 kB on a new ledger, probably because index
  pages are then rarely shared within a checkpoint. 100,000 analyses were not measured.
- A checkpoint runs on the event loop, and single operations took up to 750 ms while the disk was
  busy. A second connection on the sync thread was rejected: SQLite restarts its log only for a
  transaction that begins after a complete checkpoint, which under load never happens. Each replica
  has a random threshold, so that a hedge finds another that is not checkpointing.

## Compaction

Closed permits are not compacted, and will not be. A permit and its closure are audit records, which
the export needs to verify each release. Closing one already removes it from the index of open records,
which is all that a revocation reads.

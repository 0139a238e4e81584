# The ledger against etcd

## Problem

A 25-bank analysis waits for the slowest of 25 ledgers. With 1% of nodes paused, 22% of analyses
meet a bank whose Raft leader is paused, and some of those arrive before the election ends. That
argument led to a [leaderless ledger](ledger.md) of our own, about 2,000 lines that etcd would have
made unnecessary. It had not been checked side by side, or against a tuned etcd.

## Method

`python -m bench.alternatives.ledger_against_etcd`, at commit 90c60ce, against Debian's etcd 3.4.23.

- The operation is a permit: store 2,500 bytes unless one of 30 keys exists. In etcd it is one `Txn`.
- Each group is five processes with mutual TLS on every connection and real syncs. Afterwards every
  acknowledged key is read back, and a revocation must block the next append. All 18 passed.
- The client is one Python process. It reaches the ledger with the product's `call_member`.
- etcd gets its best case. The client talks to the leader directly, whereas a real node would add a
  hop. It retries at the next member every 50 ms, and pre-vote is on. *Default* is a 100 ms heartbeat
  and a 1,000 ms election timeout; *tuned* is 20 and 200 ms.
- **The fan-out is computed, not run.** A few real groups take 30 appends a second each, open loop,
  while one node is stopped with SIGSTOP for 1 to 10 s: the *primary* (the leader, or the client's
  preferred coordinator) or another. The samples are weighted so that each node is paused 1% of the
  time, and the p99 of the slowest of 25 independent banks is that mixture's 99.96th percentile.

All processes shared 8 cores of a 32-core virtual machine whose other work kept the load average
between 37 and 84. A run has only 900 or 1,200 healthy samples, so its fan-out p99 is never below its
single slowest healthy append. That noise floor is given beside each figure.

## Cost without faults

Three alternated runs. CPU covers the five replicas and the client.

| | Ledger | etcd default | etcd tuned |
|---|---|---|---|
| p50 ms, 1 in flight | 3.2, 3.1, 2.6 | 5.4, 4.8, 5.8 | 4.6, 4.3, 4.2 |
| p99 ms, 1 in flight | 20, 12, 9 | 15, 13, 16 | 11, 12, 13 |
| CPU ms per append, 1 in flight | 4.3, 3.9, 4.0 | 11.9, 11.8, 12.8 | 13.1, 13.4, 11.2 |
| Appends a second, 64 in flight | 2,240, 1,920, 1,750 | 1,270, 1,390, 900 | 1,560, 2,120, 2,120 |
| CPU ms per append, 64 in flight | 0.79, 0.77, 0.84 | 2.8, 2.8, 3.6 | 2.9, 2.6, 2.2 |
| Idle node, % of a core | 0.15, 0.25, 0.17 | 2.8, 2.3, 2.3 | 6.1, 6.4, 6.6 |

It was not obvious that Python would be cheaper than Go. The likely reasons are that the ledger syncs
on three replicas instead of five and that Python's gRPC client is expensive; they were not separated.
The idle figure is an upper bound: it is taken 3 s after a load, and includes the measuring process.

## Latency with pauses

Series 1 alternated the systems, with four groups each. Its noise floors differed so much that series
2 ran the three systems at the same time on the same cores, with three groups each (`--system`).

| 25-bank p99 in ms (noise floor) | Load average | Ledger | etcd default | etcd tuned |
|---|---|---|---|---|
| Series 1, run 1 | 38 to 44 | 425 (425) | 899 (38) | 336 (77) |
| Series 1, run 2 | 37 to 48 | 144 (33) | 1,042 (56) | 135 (52) |
| Series 1, run 3 | 42 to 62 | 165 (165) | 1,087 (202) | 83 (83) |
| Series 2, run 1 | 40 | 122 (122) | 896 (99) | 251 (251) |
| Series 2, run 2 | 40 | 82 (82) | 1,208 (67) | 110 (91) |
| Series 2, run 3 | 84 | **1,812** (1,812) | 2,308 (389) | 412 (412) |

The slowest append around a paused primary shows the failover itself. Runs are in the same order.

| System | Slowest append in ms |
|---|---|
| Ledger | 121, 190, 116, 180, 147, 1,341 |
| etcd default | 1,294, 1,424, 2,035, 1,445, 1,709, 2,741 |
| etcd tuned | 665, 300, 372, 388, 373, 783 |

## Verdict

The ledger is in the product and stays, but the tail argument is weaker than assumed.

- **Against default etcd it holds.** Elections put the p99 near 1 s in every run, or above. The
  ledger's was 2 to 15 times lower in five runs of six.
- **Against tuned etcd no gain in p99 was shown.** etcd had the lower figure in four runs of six. The
  ledger fails over 1.6 to 5.5 times faster outside the saturated run, but in five runs its p99 was
  set by a slow append with no node paused. A quiet machine is needed to rank them.
- **On the saturated machine the ledger was 4 times slower than tuned etcd**, with no node paused.
  Its healthy tail was also the worst in series 1, run 1. The cause was not profiled. Candidates are
  a starved single-threaded coordinator, silence timeouts that grow with load, and waiting for two
  chosen peers where Raft takes the fastest two of four.
- What decides is cost and safety. The ledger commits in about two thirds of the time, for a third of
  the CPU. At the tuned idle cost, 1,000 etcd members would use up to 60 cores while idle.
- Raft also assumes that a disk never goes back in time, and the product must survive a restored
  backup. That was not measured here; `return_with_old_disk_beside_uninformed_nodes` in the
  simulator covers the ledger's side.

Moving to etcd would take a second server on every node, an implementation of `Ledger` on
transactions and prefix reads, and an operating rule that a restored member always rejoins empty.
The simulator could then no longer run the production storage code.

## After the redo log

Series 3 repeated series 2 at commit 03421c1, with the [redo log](redo-log.md), at load averages of 68 to
126. The default etcd has only one complete run. It had a 94 s outage whose cause was
not examined, so its tail is left out.

| Three runs | Ledger | etcd tuned | etcd default |
|---|---|---|---|
| p50 ms, 1 in flight | 7.2, 10.9, 5.4 | 10.3, 14.9, 11.5 | 11.3 |
| CPU ms per append, 1 in flight | 5.6, 6.1, 5.0 | 18.8, 19.8, 16.6 | 17.4 |
| CPU ms per append, 64 in flight | 0.98, 0.95, 0.85 | 4.6, 7.0, 4.1 | 6.1 |
| 25-bank p99 in ms (noise floor) | 157 (74), 577 (328), 218 (218) | 314 (93), 1,004 (573), 265 (210) | |
| Slowest append around a paused primary, ms | 335, 539, 196 | 376, 1,510, 429 | |

The ledger is no longer the slower one on a saturated machine: its p99 was lower in all three runs. That
fits the guess that SQLite's checkpoints on the event loop caused the earlier tail, but does not prove it.

## A false alarm

The first run reported a lost append in the ledger. The benchmark compared values with random bytes
that each spawned process had drawn separately. The value is now seeded.

# The cost of each ledger operation

[linger.md](linger.md) reduces the number of batches. This entry is about what each one costs. Figures are
CPU ms of all node processes per owner and analysis, on alliances of 5 banks that ran at the same time on
the same cores of a shared machine. They include the escrow and the gateway, whose share is larger than
in the reference workload. *Steady* is 4 or 5 analyses a second, and a *wave* has 100 or 120.

## Profile

An owner's analysis was one read and three writes: 8 messages with their replies, 9 syncs, and about 11
records on each of five replicas. Checkpoint, sync and file threads had 13 to 14% of the nodes' CPU, and
the kernel 29%. In a wave, the event loops spent 37% in the ledger and 33% in the transport. Within the
ledger, key lookups had 11%, and the redo log's writes 3.5% beside those on the sync thread.

A sampling profiler that reads stacks from outside counted the wait for `fdatasync` as work. These shares
come from a timer on the event loop thread's CPU clock.

The same replica steps for one analysis, without transport or syncs, took 0.46 ms in batches of four
analyses, and 1.4 ms one at a time with 8 MiB copied before each batch. So two thirds of a lone batch is
cache misses, and a change gains only if a batch no longer touches some code at all.

## Changes

| Change | By itself |
|---|---|
| [Index in digest order](key-index.md) | Waves 38.9, 36.3, 29.4 against 40.0, 38.6, 33.8. Steady 40.5, 43.7, 42.8 against 40.0, 46.7, 43.6 |
| A Bloom filter of stored digests | Replica steps, batched: 337, 334, 288 µs against 453, 452, 401. Lone: 1,044, 848, 828 against 1,518, 1,220, 1,143. Approvals: 3.44, 3.89, 3.91 ms against 3.61, 3.96, 4.17 |
| A loop under 20% of a core syncs inline up to 20 ms | Waves, with lingering: 24.7, 22.4, 24.5, 22.9 against 25.4, 23.8, 26.0, 24.7. Approvals unchanged |
| Removal of the key prefetch and the row cache | [No effect](ablations.md). Approvals: 3.70, 4.05, 4.00 ms against 3.65, 3.82, 4.27 |
| **All, against release 0.2.0, without lingering** | **Waves 30.8, 29.3, 30.7 against 34.5, 34.2, 32.5. Steady 39.9, 44.4, 42.2 against 41.0, 45.8, 44.0** |

**The filter** answers "absent" for keys of a new contract or attempt, which were about ten SQLite statements
per analysis and replica. Its hash is the digest's leading bits, so a block of it is a range of the key
index, loaded on first use. Nothing is stored, and a start reads nothing. It has 4 to 8 bits per record. A
wrong "absent" would skip a guard: the mutations `digest_filter_misses_checkpoint` and
`digest_filter_not_loaded` are both caught. An exact set, as an upper bound, saved 5 to 7% of the nodes' CPU
under steady load and nothing measurable in waves.

The filter at first removed an accidental check. SQLite had refused a key with a lone surrogate before any
write; now it reached the log's encoder, and no later write was synced. Found by reading. Test:
`test_unencodable_key_leaves_no_partial_write`.

**Inline syncs.** When cores are short, half of all syncs took over 4 ms and went to the sync thread, whose
wake-ups then cost the most.

## What failed

| Attempt | Result |
|---|---|
| One probe of SQLite per new digest, cached until the next checkpoint | Fewer statements, but 8% of the replica steps at best, and nothing in an alliance. The first statement after a wake-up is the expensive one |
| Inline syncs up to 20 ms for every loop | 3 to 11% less CPU in waves, but a hot owner on a busy disk fell from 597, 701 and 724 to 399, 402 and 571 approvals a second |
| The same only if the loop used under 2 ms of CPU between syncs | No gain. Coordinators in a wave use more than that |
| One batch in flight per peer instead of two | With lingering: 24.5, 24.2, 24.5, 24.5 against 25.4, 23.8, 26.0, 24.7, and 6 to 14% fewer approvals a second |
| Cached statements, a kept page cache, or a smaller WAL for checkpoints | Within the spread |

## What remains

The gain is 3 to 4% under steady load and 5 to 14% in waves, far from the factor of six to the
[roofline](roofline.md). After lingering, the largest functions in a wave are the redo log's write (5%),
the socket read with its wake-up (5%), the socket write (5%) and SQLite's reads (4%). The ledger's Python
code is spread over functions of at most 2%. Anti-entropy was about one message per owner and analysis on
14 banks at 2 analyses a second, against 12 other ledger messages, so its period was left alone.

# The redo log, and the cost of one ledger operation

Figures are from a shared 32-core virtual machine with ext4, Python 3.11.7 and SQLite 3.40.1. The unit
is one owner's share of an analysis in `bench/ledger.py`: one read, one `decide`, three appends and
19 kB of values, with CPU summed over five processes. *Cold* means one analysis every 100 ms, as a bank
sees them.

## Problem

Ledger and transport took about 20 ms per owner, most of an analysis's CPU. Each sync wrote every
SQLite page that its transaction had touched, and SQLite's checkpoints stalled the event loop for up to
750 ms. The goal was a third of that CPU, and no stall. **The loop no longer stalls. CPU fell by 28%,
not 67%.**

## Design

A replica keeps changed rows in memory and syncs them as one frame of a log: one `pwrite` and one
`fdatasync`. After 1 MiB it switches to a second file, and a thread commits the rows to SQLite. The
event loop only reads SQLite, and merges each query with the rows in memory.

| Option | Assessment |
|---|---|
| Log, but keep executing SQL in one long transaction on the loop | Not built. The commit and SQLite's checkpoint still run on the loop, or race with its next transaction |
| Rows in memory, SQLite on a thread (kept) | Four queries need a merge. A model test compares them across checkpoints and restarts |
| Values in the log for good, and only the index in SQLite | Not built. It would save two of a value's three writes, but every sync would extend a file |

| One write and sync of 3 to 4 kB, two runs | CPU µs | Wall µs |
|---|---|---|
| Append | 397, 335 | 968, 1,072 |
| Overwrite (kept; files grow by 256 KiB of zeros) | 275, 335 | 675, 793 |
| Overwrite with `O_DSYNC` | 314, 325 | 768, 895 |
| The same with `O_DIRECT` | 258, 222 | 683, 718 |

`O_DIRECT` would save about 4% of an analysis's ledger CPU, but not every file system supports it.

A failed write no longer rolls anything back: its rows stay in memory as unsynced, and new writes are
refused until a retry succeeds. That removed the rollback counters from recovery and anti-entropy.

## What each step gained

The three versions ran at the same time, three times, at load averages of 79, 73 and 58.

| | Cold CPU ms | Cold written kB | 16 in flight: analyses/s | Slowest ms | CPU ms |
|---|---|---|---|---|---|
| Before | 30.2, 29.7, 24.6 | 669, 651, 684 | 85, 139, 128 | 781, 761, 315 | 7.1, 6.6, 6.5 |
| Redo log | 26.8, 26.3, 20.9 | 354, 344, 327 | 181, 283, 208 | 134, 90, 116 | 7.3, 6.8, 6.5 |
| And the steps below | 21.6, 21.0, 17.7 | 302, 280, 316 | 192, 304, 235 | 131, 153, 127 | 6.8, 6.6, 6.4 |

The last row adds [decisions on three replicas](fast-quorum.md), one key lookup per batch, a cache of 64
loaded records, a sync inside the handler of an idle replica, and no timer after a finished round.
Each is [timed alone](ablations.md). In one run with CPU by process, the two spare replicas fell from 400 to
139 ms and the other three from 1,721 to 1,670 ms, so the fast quorum is about five sixths of it.

**A wrong first result.** The redo log seemed to cut 34 ms to 19 ms. Those runs were six minutes apart,
and the machine's load had changed. Only simultaneous runs are comparable here.

## Why not a third

The guess was that SQLite and the page writes were the cost. They were about a tenth. Afterwards a
cold peer makes six or seven system calls per write (poll, two receives, about one page read, write,
sync, send) and still takes about 1.2 ms per message. At the same time, a Python loop that only
receives, writes, syncs and replies took 0.26 ms.

| Share of CPU, cold | Interpreter | `fdatasync` | Send | libc | SQLite | OpenSSL | `pwrite` | Poll |
|---|---|---|---|---|---|---|---|---|
| | 42% | 13% | 7% | 7% | 6% | 4% | 4% | 4% |

In a ten-bank alliance no line of Python outside those calls was above 2%. The same work costs a third
when batched, so the rest is the price of waking a process for one message. Five operations on three
replicas at the bare loop's cost would be 4 ms; with TLS and a protocol, perhaps twice that. Only fewer
operations can close the gap.

Checkpoints cost 0.64 to 0.79 ms per analysis and replica on a ledger of 150,000 records, whatever the
page size (2, 4 or 8 KiB) or batch (30 to 400 analyses). Random keys share few pages. The 2 KiB pages
stay, since they write least: 133 kB against 196 and 283 kB.

## Under load

At 1,300 approvals a second, a third of a node's time went to anti-entropy, and CPU per approval rose
from 3.3 to 6.7 ms over 15,000. Fingerprints left their window of 16,384 records before the next
notification, so all 20 pairs listed and looked up every key. They now stay for 45 s. Afterwards
anti-entropy was absent from the profile, and the rise was from 3.1 to 4.4 ms (not the same machine
load). The checkpoint thread is then a quarter of a node's CPU.

Handing a slow disk's syncs to a `ThreadPoolExecutor` took 10 of 309 ms of event-loop CPU per analysis
in a wave, for the submission alone. A plain thread with a queue replaced it, for the second time.

## Memory

After about 200 analyses on five banks, nodes held 20 to 33 MB of private memory before, 24 to 39 MB with
the redo log, and 22 to 38 MB once SQLite's two page caches were cut to 400 KiB. A burst leaves more:
after 10,000 analyses at full rate, 85 MB against 40 MB before that cut. Fingerprints are part of it,
and the rest is probably freed memory that the allocator keeps.

[idle-memory.md](idle-memory.md) separates the causes. A node started by itself still misses the idle target of 25 MB. Its imports alone take 34 MB of
anonymous memory, of which aiohttp has 6.6 MB, cryptography 3.1 MB and no other package over 1.6 MB.

## History: not flat

Two ledgers ran at the same time, three measurements each, at load average 30. One was new. The other
held 100,000 analyses (a million records, ten days of a hot owner), loaded with values cut to 100 bytes.

| | New | 100,000 analyses |
|---|---|---|
| 20 analyses a second: p50 ms | 10.0, 19.1, 9.7 | 11.0, 18.5, 10.4 |
| CPU ms | 15.6, 19.3, 16.5 | 20.1, 27.2, 19.7 |
| 16 in flight: analyses/s | 348, 308, 344 | 268, 160, 180 |
| Slowest ms | 97, 88, 100 | 551, 2,735, 1,528 |
| Restart to active | 47 ms | 70 ms |
| Empty disk to active | 3.2 s (46,000 records) | 103 s |

Latency and restart do not grow. CPU grows by 20 to 40%, since each random key then dirties a page of
its own. At full rate checkpoints probably fall behind; syncs then wait once the log reaches 16 MiB,
which would explain the slow operations. That rate is over a thousand times a hot owner's average. On a
million records, a page cache of 4 MB saved 0 to 9% of a checkpoint's CPU and an eight times larger WAL
5 to 14%, so neither was kept. [An index in digest order](key-index.md) has since reduced the growth, and
[long-history.md](long-history.md#restart-and-catch-up) measures a month of history.

An empty replica used to fetch its history from all four peers at once. Now one peer sends each page.
That [shortens a catch-up by 12%](ablations.md).

## Faults found

- **A refused record counted as merged.** A batch that held one record twice marked the duplicate's
  fingerprint before a full disk refused the batch, so anti-entropy skipped the record for good. 5 of
  4,000 random schedules found it. Test: `test_refused_duplicates_are_repaired_when_space_returns`.
- **A retry in the other file.** A failed write can leave a complete frame. Replay would follow it and
  miss the retry. Found by reading; mutation `failed_frame_retried_in_other_file`.
- **A readable but unsynced checkpoint.** After a kill, the next boot trusted SQLite's log and reused
  the redo file, which a power loss would have needed. Found by reading; opening now syncs both logs.

The simulator runs the production log format and SQL. A crash keeps a random subset of an unsynced
frame's sectors. Seven mutations each remove one storage rule, among them the wait for the sync, and
all are caught. The system calls themselves are covered by unit tests only.

## Library behaviour that was checked

SQLite's documentation was available only as quoted by other projects, so the behaviour was also traced
with `strace`.

| Assumption | Check | Result |
|---|---|---|
| In WAL mode, `synchronous = FULL` syncs each commit | Trace | The WAL is synced before a redo file is reused |
| SQLite syncs the directory of a new WAL | Trace | Yes, after its first sync |
| Opening a database syncs a recovered WAL | Trace | No. Fixed as above |
| The directory is synced after the redo files are created | Trace, test | Yes |
| `unix-excl` locks out other processes and needs no `-shm` file | Documentation, test | Yes. It does not lock out the same process |
| `DELETE ... WHERE (a, b) IN (VALUES ...)` uses the whole key | Query plan | No, only `a`. A join fixed it; test `test_checkpoint_scans_no_large_table` |
| A version 1 ledger that was killed with a non-empty WAL migrates | Run | All records; the old release then refuses the file |

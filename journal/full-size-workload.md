# A reference workload at full size

## Problem

[The first workload](benchmark-method.md) gave each size class its own tables, and ran at 2 to 10% of the
intended size. A "small" analysis read small tables, so its p99 of 0.4 s measured fixed cost. A bank has one set
of tables, and a small analysis is a selective question about them. On such tables the same release has a small
p99 of 100 to 150 s. [The manual](../docs/benchmarks.md) describes the workload and its commands.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Generating rows | SQL macros that hash the seed, bank and row number. Any host generates any bank, at about 3 CPU-seconds per million transactions with their other tables | Scanning `range()` directly used one thread (5.0 s of wall time for 5.0 of CPU). Scanning a table of row numbers uses several |
| Appends and a defined answer | Before each pass, every bank appends an hour that the analyses read. Appends during a pass are dated after every window | Only forward-dated rows, as before, cannot detect a stale snapshot. A watermark that moves during the pass makes contracts depend on timing, so releases would answer different questions and share no expected results |
| Two releases on the same data | Load once with 0.3.0, stop, and start each release from a copy of the ledgers with symbolic links to the parts: 35 s on 40 hosts, against 210 s for a load | Hard links change the inode's ctime, which is part of a part's fingerprint, so each start would make concurrent runs verify their parts again |
| Selecting the release | The interpreter | An option for a source directory, which would have to reach every subprocess |
| Network faults of one node among five on a host | `nft` drops its listening ports and its own connections, which are polled every 0.25 s | Matching by group id or cgroup needs a change in the launcher, which 0.3.0 lacks |
| Fault schedule | Seeded per pass | Seeded by the clock, as first written: whether the largest bank's node 0 is hit matters, and differed between compared runs |
| Clients | One process. In a wave, a small analysis was recorded 0.6 to 0.8 s after its scheduled start on average, planning included | Six processes, as before |

## Calibration

An earlier study with a separate workload of this kind saw 0.3.0 release 66 to 83 GB in a wave, with a small p50 of 22 to
25 s and a p99 of 114 to 122 s. The aim was to be near that.

| Step | Where | Small, medium, large | Small p50, p99 |
|---|---|---|---|
| First draft | One machine at scale 0.1, times ten | 7.6, 31, 77 GB | |
| Shorter medium windows, and half of the large analyses cut to 30 to 45 days | 40 hosts | 3.5, 7.6, 23 GB | 26, 93 s |
| Final: all large analyses read 90 days; longer windows; lookups return more of the customer | 40 hosts | 7.0, 16, 28 GB | 54, 144 s |

**The first correction was wrong.** It was expected to give 76 GB and gave 34. Senders compress only when the link limits
them, and one machine had shown more than twice the bytes. Calibrate bytes on real links.

The final workload releases 51 to 60 GB, which is below the study's range, while its wave times are mostly above the study's.
More bytes would have slowed 0.3.0 further, and made every ratio to it look better, so calibration stopped here.

## Release 0.3.0 (cf38b7c) on 40 hosts

40 virtual machines of 8 cores and 32 GB, each capped at 1 Gbit/s, in 8 sites 30 ms apart; the client was in the largest bank's
site. Traffic went through tunnels that use the hosts' cores, with an MTU of 60,000 bytes, and processor speed differs by up to a
factor of 2 between hosts. Nodes had 4 GiB, 8 threads and 2 jobs. Scale 1, integer ids, seed 1, with 1% of the nodes faulty
except in `join`. The passes ran in this order after one start: `warm_up,wave,wave,wave,steady,steady,revocation,join`.

| p50, p99 in seconds | Small | Medium | Large | Released | Nodes' CPU | Hosts busy |
|---|---|---|---|---|---|---|
| Wave 1 | 54, 144 | 63, 148 | 145, 160 | 51 GB | 7,530 s | 19% |
| Wave 2 | 30, 100 | 38, 112 | 97, 131 | 52 GB | 7,270 s | 22% |
| Wave 3 | 55, 151 | 59, 157 | 154, 192 | 60 GB | 8,280 s | 17% |
| Steady 1 | 2.8, 19 | 7.0, 23 | 22, 31 | 20 GB | 2,760 s | 9% |
| Steady 2 | 2.8, 13 | 6.7, 24 | 23, 30 | 22 GB | 2,750 s | 9% |

- All 1,100 were delivered. 486 results were compared with pooled DuckDB's, and none differed: all of wave 1 and of the joins,
  and every fifth of the other passes.
- The held-out small analyses had a p99 of 153, 102 and 145 s, and the others 144, 100 and 158 s.
- Pooled DuckDB needed 3,230 CPU-seconds for wave 1, on another and busy machine: on average 3.7 for a small analysis, 21 for a medium and
  60 for a large one. The nodes used 2.3 times that, and the hosts with their tunnels 2.9 times.
- A small analysis of wave 1 spent on average 0.8 s until it was recorded, 2.8 s until it was approved, 55 s until it was ready, and 0.2 s in
  delivery. Release 0.3.0 reports nothing finer. Each wave made about 63,000 releases, 180 per small analysis.
- The busiest host sent 200 to 270 Mbit/s on average over a wave.
- One revocation of 200 analyses, 199 of them unfinished, took 0.54 s. The slowest single revocation of each wave took 0.58, 0.35 and 0.32 s.

| 50 GB alone, one run each | Sum | Standard deviation | Two `DISTINCT` | Median | Self-join |
|---|---|---|---|---|---|
| Seconds | 11.9 | 25.5 | 95.7 | 28.0 | 24.1 |
| Released GB | 3.3 | 3.1 | 3.3 | 3.1 | 4.2 |

## What it does not show

- Integer ids are dense, and `accounts` is in id order, so that column compresses to almost nothing: all ids of about 14 banks took
  0.3 MB. A gain in bytes must also be shown with `--id-form iban` or `uuid`.
- Nothing failed for memory, whereas the study had 3 refusals in 600.
- A connection that a cut-off node opens works for up to 0.25 s. On several hosts, a half-connected node still reaches the
  seven other members that use the same port numbers as its own.
- No fault hits the client or a whole host, and the release's own loader is not used when it starts from 0.3.0's store.

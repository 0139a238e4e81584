# Release 0.4.0 at full size

[Performance](../docs/performance.md) has the figures, and [scheduling.md](scheduling.md) the earlier waves. The measured source
was 76b9958 without the metric `medium_workers`. Where a cause is a guess, this entry says so.

## Where a wave's time goes

Mean seconds in the first wave, with 360 million transactions:

| | Planning | Approval | Placement, dispatch and permits | Transfer | Compute |
|---|--:|--:|--:|--:|--:|
| Small, no faults | 1.2 | 2.9 | 1.5 | 8.2 | 1.3 |
| The five slowest of them | 2.2 | 6.3 | 2.1 | 19.2 | 2.1 |
| Small, with faults | 0.9 | 4.5 | 2.1 | 9.8 | 1.4 |
| The five slowest of them | 0.1 | 8.2 | 3.3 | 28.4 | 2.9 |
| Medium, no faults | 1.3 | 2.8 | 1.3 | 23.2 | 5.3 |
| Large, no faults | 0.8 | 1.7 | 1.1 | 39.5 | 3.2 |

A host of the largest bank had under 2% of idle CPU time for most of a wave, and 16 to 32% was system time. The busiest link averaged 350 to
420 Mbit/s. The slowest small analyses are those that release 50 to 90 MB each, such as the whole accounts table.

## Changes after the last entry

| Change | Small p50, p99 without faults (one wave each) |
|---|---|
| A stripe's size comes from the first estimate (9afd600), on 0.3.0's parts | 16.0, 31.4 s, from 19.1, 38.3 s |
| Parts in the new format, and workers at normal priority for jobs of up to 4 times the small limit | 17.1, 33.1 s |

The second row gained nothing overall. The slowest small analyses' compute time fell from 7.3 to 2.1 s, and their transfer rose from 14.8 to
19.2 s. The sum of all waits for the link rose from 10,200 to 19,200 s, and that for scanners fell from 9,600 to 4,600 s. The two changes were not
measured apart. 24 more busy machines ran in the cluster during the second, and may have shared physical hosts.

## Regressions

- **Revoking 200 flows takes 4.6 and 8.8 s instead of 0.54**, and single revocations took up to 10.6 s without faults. The cause is not isolated.
  The guess is that fences queue behind scan and stream messages in node processes that get half a core. Approvals are slower for what may be the same reason.
- **The self-join takes 41 instead of 24 s.** Its tasks waited 1,661 s in all for a large worker. The escrow's hosts ran two workers of about
  two cores each, and were 33 to 60% idle. `limits.job_count` is 2 on the testbed, and defaults to the core count. More workers were not tried.
- **CPU time rose by 6 to 19%** although the bytes fell by 26 to 32%. Hashing into buckets, estimates and key checks are new costs, and were not measured apart.
- In the first steady pass, a medium analysis took 35 s and a large one 48 s.

## Not tried

- Placing jobs away from hosts whose CPU is saturated. On the testbed, four escrows share the largest bank's hosts.
- Sharing one scan among the concurrent runs that read the same columns of a table.
- Removing each scheduling change in turn.

## Failures of the measurement

- One host was lost just after a wave, for an unknown reason. In a later wave, a host of the largest bank kept at least 15 GB available in the samples that were read.
- `load` ran again while the saved state of the first load remained, so `start` restored old ledgers beside the replaced host's new ones. The witnesses
  put three or more members on hold, as they should, and two attempts were lost. `load` now refuses that.
- The client of a lost attempt appended some hours during the last load. The passes with faults, and those without, repeated an append
  under a new key where the load had removed its rows. The checked results were right.

# One measured bound on a node's memory

## The problem

Each limit applied to one worker, and nothing bounded their sum. With the defaults of a machine with 4 GiB and 3 cores, three functions held 5,216 MiB, and
medians of six to eight analysts 4,054 to 4,356 MiB. The nominal limits added up to far more: small jobs of up to three times `job_count` workers, spare memory,
two retries of a quarter each, scanners, idle workers, and 2 GiB for each function.

## Options

| Option | Verdict |
|---|---|
| Reserve every worker's limit in one semaphore | A small job's limit is 1 GiB and its usual need a tenth of that, and a function's is 2 GiB. A node with 4 GiB would run two functions at once, and an endless job would block all others. Not built |
| Stop jobs when the machine's available memory is low | Ignores a container's limit, and lets other programs stop jobs. Not built |
| Sum what the supervisor already measures, and restart the newest large job | Chosen. It changes nothing while the jobs fit |

The bound is 5/4 of `limits.memory_bytes`, since DuckDB exceeds its limit by [up to 38%](job-limits.md#enforcement), and large jobs reserve three quarters.
A bound of exactly `memory_bytes` would restart the tasks of an ordinary staged join. So the default fell from 75% to 60% of the machine instead.
Functions have no such excess, and together get `memory_bytes`. Under 5/4 alone, three functions could still have exceeded the machine above, by calculation.

- The first 128 MiB of each worker are not counted. A new one has about 60 MiB, which it shares with the fork server.
- Idle workers are killed first. Then the newest large job is stopped, then the newest scan, and last a scan that has sent rows.
- A job that has run for 30 s yields to an analyst who has no other large job. Otherwise endless jobs would block that analyst, and at first
  [the oldest did](bugs/oldest_job_blocks_other_analysts.md). A job of any age yields to a scan that has sent rows, which would leave again.
- A job that has yielded may run twice as long the next time, and counts as older than all that started since. So every job finishes or reaches its time limit.
- A stopped job keeps its inputs and its slot. It restarts when twice its growth fits, or after 30 s.

## Measurements

One run each, on three cores of a shared machine. The escrow has the default `memory_bytes` of a machine with 4 GiB, and `job_count` 6, twice its default.
Each job is a median of 100 million values, and all were delivered. Memory is the anonymous proportional set size of the node's processes.

| | Jobs | Peak, MiB | Time, s |
|---|---|---|---|
| 0.6.0, with the same `memory_bytes` | 6 | 4,299 | 23 |
| With the bound | 6 | 3,457 | 24 |
| With the bound | 24 | 3,675 | 118 |

The reference benchmark's `wave` (40 analyses) and `join` passes restarted no worker, at scale 0.02 on five nodes with 1 GiB, 8 threads and `job_count` 2.

## Delaying scans instead of stopping them

On 40 hosts, one wave stopped 46 bulk scanners of the largest owner, which had 0.6 to 1.8 GB each. `bench/alternatives/bulk_scan_admission.patch` starts a bulk scan
only if the mean peak of the last 16 fits beside the measured use. It was run in simulated time: 200 tasks on 8 scanners within 5 GiB, with a core for each.

| Task, MiB | Restarts, without and with | Seconds, without and with |
|---|---|---|
| 600 to 1,800 | 322, 106 | 314, 344 |
| 400 to 1,000 | 42, 29 | 147, 153 |
| 200 to 1,200 | 82, 37 | 159, 168 |

Counting a new scan with that peak for 2 or 4 s instead of 1 s saved more restarts, and took longer still. It can gain only where cores are scarce, which this model omits.
A local load on real nodes restarted too few scans to decide (3 and 2), so it is not in the product.

## Limits

A worker can exceed the bound by what it allocates in 50 ms. The oldest job's workers are bounded only by their own limits, so a function and the worker that
exported its inputs can exceed it together. Planners, task workers and stream workers are not counted. A function that is restarted loses its work.

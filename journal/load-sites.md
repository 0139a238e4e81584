# The last sites that took load for a failure, or admitted nothing

A reading of 0.6.0 listed these sites. Most were fixed with [admission](admission.md) and [load is not a fault](load-is-not-a-fault.md). This is the verdict on the rest.
Paths are under `src/consentry`. The measurements are of real nodes, with links limited in network namespaces, on a busy machine. Each figure is one run unless it is a range.

## Verdicts

| Site | At the admitted concurrency | At four times that | Verdict |
|---|---|---|---|
| `escrow/stages/shuffle_blocks.py`: shuffles pass no stream queue | 15 staged runs at 40 Mbit/s: 28 connections to peers, 287 descriptors, 84 MiB, 23 MiB of unlinked files | 60 runs: 34, 305, 87 MiB, 26 MiB | Harmless. One release per run, no eviction, and right results. Admitted runs and tasks bound them |
| `escrow/jobs.py`: results that await replication | 192 runs at 40 Mbit/s: 139 descriptors, 303 MiB, one release. Now 143, 349 MiB | 768 runs: 283 descriptors, 2,339 MiB, 5.2 releases per run. Now 133 to 137, 446 to 456 MiB, one release | [Fixed](bugs/small_results_overflow_replication.md) |
| `escrow/executions.py`: overload counts toward 50 failures | No repeated attempt in the two loads above | 1,674 failed attempts in the 768 runs, all from rejected copies. Now none | Fixed at two more sources: those copies, and [a full scanner queue](bugs/full_scanner_queue_fails_started_stream.md). The count stays, since each such attempt has released rows. An owner that rejects new streams for five minutes still adds one |
| `runs/fetch.py`: a chunk's timeout | 32 simulated fetches on a slow link: one delivery each | 128 simulated, and 100 real ones at 10 Mbit/s: one each. The real ones had 136 | [Fixed](bugs/queued_chunks_repeat_deliveries.md), but see below for a client with one URL |
| `runs/retries.py`: another job's writes refuse a run | Two real writers: both were refused. Now only the endless one | Four simulated jobs that fit only alone: all finish | [Fixed](bugs/larger_writer_refused_for_endless_job.md) in the supervisor, for up to four restarts |
| `owner/scan/estimates.py`: rows outside the sample | 8 runs of 90 MiB: a peak of 725 MiB | 32 runs: 1,701 MiB, and 9 were refused. With right estimates, 726 MiB | **Open** |

The other sites have a fix and a test, but no measurement at both concurrencies here:

| Site | Fix |
|---|---|
| The socket's timeout; joins, renewals, full queues and shuffle fetches of stages; copies of blobs; heartbeats and probes of permits; pieces of steps | [Calls that wait while the callee answers](bugs/load_evicts_nodes_and_repeats_releases.md) |
| `owner/scan/transfer.py`: waiters and writers | [No limit on the link's queue](bugs/link_queue_refuses_admitted_stream.md), and [a batch keeps its turn](bugs/slow_link_loses_stream_order.md) |
| `runs/sequences.py` | [A silence is retryable](bugs/silent_requester_reads_as_missing_contract.md) |
| `escrow/stages`: ready tasks, sessions, descriptors and incoming streams | [32 tasks per node](bugs/stage_tasks_overflow_memory_queue.md), and [admission](bugs/staged_runs_exhaust_descriptors.md) |
| `owner/scan/bucket_spools.py` | [Spools wait for space](bugs/bucket_spools_fill_owner_disk.md) |
| `engine/service.py`: task workers | [Queues by user](bugs/long_tasks_block_other_users.md) |
| `node/api/results.py` | [A memory budget](bugs/stalled_downloads_exhaust_memory.md) |
| `tables`: small parts and rewrites | [The reserve](bugs/small_loads_fill_full_disk.md), and [competing writers](bugs/competing_writers_fill_disk.md) |
| `node/webhook_sender.py` | [A backoff per notification](bugs/rejected_notifications_delay_others.md) |
| Quotas, frames and total memory | [Reservations](bugs/concurrent_runs_exceed_quotas.md), [a limit per user](bugs/frames_fill_member_disk.md), and [one measured bound](bugs/jobs_exceed_machine_memory.md) |

## Open

**Rows outside the sample.** The table's first 50,000 rows fail the filter, and all others pass. The escrow had 1,200 MiB above its margin, and jobs of seconds each.
With jobs of a fraction of a second, 32 runs peaked at 213 MiB. None of these options was built:

| Option | Why not |
|---|---|
| Sample several row groups | Every selective scan pays for it, and a cluster between the samples is still missed |
| Count the matching rows first | It runs every selective filter twice |
| The escrow stops reading | The sender's socket times out after 60 s with a full window |
| Repeat the attempt with a full `disk` share | The rows leave again, and a node whose disk really is full delays its failover |
| The owner holds a small stream's rows until its scan ends, and sends an estimate instead if they outgrow it | It needs no new request. But every such stream, of up to 64 MiB, would scan before it sends, and the owner would need admission for those rows |
| The owner pauses a stream that outgrows its estimate, until the escrow grants a `disk` share | The best one: a waiting stream sends heartbeats, and no row leaves twice. It needs a new request between members, and a fault test |

The expected failure is `tests/unit/owner/test_known_estimates.py`.

**Endless runs of many analysts.** Each holds inputs that are really on the disk, or descriptors that are really open, so any bound on those is reached by enough analysts. A larger overflow only changes that number.
To admit one more, a holder must lose its inputs, which its owners then release again. Nothing tells an endless run from a long one before `limits.job_timeout_seconds`, so that would
repeat the releases of valid runs under load. It was not built. The expected failure is in `tests/unit/escrow/test_runaway_requesters.py`.

**Downloads by a client with one URL.** Such a client may be behind a load balancer, so it abandons a download without bytes after 5 s, and doubles that time. If the abandoned fetch has an
unanswered chunk request, the gateway resets the connection that all its fetches share, and they start new deliveries. 100 fetches at 10 Mbit/s all got their rows, after 212 s and 2,269 deliveries.
With 32 requests at a time they took 263 s and 1,294 deliveries. 0.6.0 has the same timeout and reset. Waiting for the chunk instead of resetting would change what closes a delivery's permits, so it was not tried.
Waiting while the client's other downloads receive bytes [was built and undone](bugs/one_url_abandons_queued_downloads.md), since it broke failover.
The expected failure is `test_download_resets.py::test_abandoned_fetch_repeats_no_other_delivery`.

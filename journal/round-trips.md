# Serial round trips, and the cost of waiting

A lookup took 7 serial round trips between members, and a small join 8 to 10.

## Round trips

| Call | Chosen | Rejected, and not built |
|---|---|---|
| `CheckMajority` before a delivery | The escrow's reply with a new result shows a majority that can write. One waiting fetch may use that, within 1 s. `AnnounceResult` is removed, so the permits no longer overlap the result's storage (17 to 19 ms at full size) | Evidence in `AnnounceResult`: it preceded the write, so it showed nothing |
| `CreateRequestKey` after a key check | It is sent beside the first pull. The call and its ledger write remain | The key in the permit: requests for buckets would still need the call, so there would be two mechanisms |
| A declined request and two probes, on saturated hosts | The first escrow keeps the run if there is no other, or two others were saturated in the last 10 s | |

The resulting number of round trips was not measured. In saturated waves, 60 to 86% of the fetches still sent `CheckMajority`.

The changed schedule exposed a fault. A driver that was descheduled between two brief silences of its escrow node counted its own stall
as their duration, and repeated that node's jobs. `test_brief_silences_repeat_no_driver_or_job` failed for 6 of 16 seeds.
`confirm_silence` now omits the lateness of its timers. Omitting the duration of its rechecks too delayed real failovers.

## Profile of a wave

50 analyses on 14 banks and four cores, sampled on the nodes' CPU clock. Node processes used 571 ms per analysis, including the sampler.

| Part | ms |
|---|--:|
| TLS handshakes, with connecting and accepting | 70 |
| Failure detectors, heartbeats and scheduling meters: their timers | 33 |
| The supervisor's checks of workers | 32 |
| Ledger batches at the replicas | 32 |
| Redo log | 21 |
| Signature checks | 17 |

Three changes address the first rows:

- The lowest-numbered node that answers sends the sweep's probes, so the others open no connection to a holder.
- Reverted: pinging a member's other nodes later. Under load it slowed the detection of an unreachable member by up to a quarter.
  Under load it adds less than one slack to a timeout of 0.35 s and four slacks.
- The supervisor skips, for up to 1 s, a trusted worker that has used under 25 ms of CPU time since its last check. Its share of the
  event loops' time fell from 6.0 to 1.8%.

Together they gave 20.3 CPU-seconds in node processes against 27.6, in one run each. **That is within the noise of the shared machine:**
the unchanged planners went from 15.6 to 12.0 s. A third run, profiled and without spreading over approvers' nodes, took 36 s with
planners at 20 s, and shows nothing about spreading.

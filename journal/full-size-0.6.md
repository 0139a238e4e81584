# Full size, on the way to 0.6.0

## The question for real hosts

On 32 cores, a wave is limited by CPU time, and has no links. At full size, hosts and links were a third busy under 0.5.0. So one machine
cannot show which queue makes a small analysis wait there, or whether the savings of CPU time shorten it. Five hosts would show the
largest bank's links, but not the placement over 40 escrows. This needs the whole testbed, once for each release.

## The whole testbed

40 hosts, scale 1, IBAN ids, all 48 analyses, half with literals, 1% faults and the background load. The releases did not alternate: e2809e5
ran one wave, and 07e3f455 then ran two. Of 07e3f455's results, 193 small and medium ones of the waves, 14 of the steady pass and 19 lookups were
compared with pooled DuckDB, and none differed. The large ones were not, since pooled DuckDB filled the client's disk, and neither were e2809e5's.

| Wave, in seconds | Small p50, p99 | Held-out small p99 | Medium p99 | Large p99 | Nodes' CPU time |
|---|---|---|---|---|---|
| e2809e5 | 53, 291 | 231 | 47 of 75 timed out at 300 | All 15 timed out | 21,700, unfinished |
| 07e3f455, first | 18, 47 | 44 | 98 | 168 | 14,800 |
| 07e3f455, second | 22, 57 | | 95 | 192 | 12,700 |

e2809e5 is far slower here than the 38 to 45 s of an earlier run with integer ids and no faults. Its second wave was stopped after four minutes.
Both warm-ups of 57 analyses took the same time (small p99 15 s), so the gain is in avoiding a collapse, not in the cost of an analysis.

| 07e3f455 | Small p50, p99 |
|---|---|
| One a second, for 40 s | 1.9, 4.9 |
| 5 lookups a second, for 15 s | 1.0, 2.5 |
| 25 lookups a second, for 15 s | 1.7, 4.0, with 3.2 CPU-seconds each |

The five hosts of the largest bank were saturated for the first 50 to 80 s, while all hosts averaged 31% and none of their links exceeded 610 Mbit/s over 10 s.
`curl` moved 1 Gbit/s from the same host. Escrow jobs took 5,700 CPU-seconds, scanners 4,700 and nodes 1,900. In a bulk scanner, most
samples were in bucketing and encoding, not in DuckDB. In the second wave, streams waited 79,000 s in total for a turn on an idle link.

## Scheduling trials

The next question, which queue holds the slowest small analyses, needed the largest bank's hosts and enough escrows: 20 hosts with 20 banks at scale 0.85,
a wave of 200, and no faults. Each row is one wave after a restart and a warm-up. All analyses were delivered, but **no result was compared.**
The hypervisor's steal time on the largest bank's hosts was 8 to 52% of their busy time, so differences below a third mean little.

| Design | Small p50, p99 | Medium p99 | Large p99 | CPU time |
|---|---|---|---|---|
| e16ad878 | 18, 38 | 76 | 114 | 8,500 |
| The same, with bulk workers under `SCHED_IDLE` | 13, 46 | 118 | 143 | 8,900 |
| **75544249**: larger link batches, half the streams, cheaper text encoding | 13, 30 | 69 | 83 | 7,000 |
| The same, and a staged stream is bulk only above 320 MiB or 40 buckets | 14, 32 | 93 | 106 | 7,300 |
| 75544249, and a run holds its slot in the run queue for 1.5 s instead of 5 | 14, 33 | 76 | 108 | 7,200 |
| All three changes; then a second wave | 14, 44; 14, 34 | 87; 78 | 134; 92 | 7,700 |

None of the three changes was kept. Each is a constant or one call, so no patch is stored.

- Wrong guess: that the link's queue held the small analyses. A log of every stream showed 15 s of link waits in 3,600 s of their streams' time.
  They wait for scanners. The link's queue fell from 2,049 s to 149 s with 75544249.
- `SCHED_IDLE` made small unstaged streams three times faster. But the tail consists of small analyses that run in stages, and so as bulk.
- The slowest small analyses spent up to 21 s in their requester's run queue. A shorter slot removed that wait (a mean of 2.9 s to 0.2 s), and they
  waited as long for the scanners instead.
- Part ranges are equal, so the slowest host of the largest bank ends every analysis. In the trial with `SCHED_IDLE`, the five slowest all waited for the host with the most steal time.

So reordering does not help while those hosts are saturated. What remains is less scan work for the four analyses that read whole tables,
part ranges that follow each replica's speed, and keeping other banks' jobs off those hosts.

The report's CPU time of the largest bank was too low in these runs, and so were its `cpu_seconds` floors: it lost the time of each worker that had exited.

# The order of service

## The problem

On 40 hosts, small analyses took 37 s in a wave, and large ones got their last rows together. In a wave of the reference workload the largest bank's hosts were out
of CPU time for 45 s: its streams waited 19,948 s for `bulk_scans`, and all banks' streams 270 s for `link`. So the order at the scanners matters most.

**No change below was timed by itself on real hosts.** Their thresholds are hundreds of megabytes per owner, which one machine's workload does not reach.

## Three rules or one

A fluid model served the largest bank's 300 measured byte counts on one resource of 550 MB/s, at most 150 MB/s per run, with exact sizes and a tail in proportion to the size.
It has no CPU limit, so only its comparisons mean anything. Figures are means of three seeds, in seconds.

| Rule | Wave: small p99; end | 300 in flight for 180 s: small, medium, large p99 | Analyses a second |
|---|---|---|--:|
| Smallest first, with an eighth each for the oldest and for analysts in turn (0.6.0) | 6.3; 38.7 | 3.7, 175, 368 | 23.8 |
| The same with sixteenths | 6.0; 39.3 | 3.5, 166, 419 | 25.4 |
| Only smallest first | 5.6; 40.9 | 3.4, 153, 455 | 26.9 |
| Least remaining first, with eighths | 6.4; 38.6 | 3.9, 154, 349 | 23.6 |
| Deadline of arrival plus 0.1 s per MB | 5.6; 40.9 | 46, 58, 198 | 14.6 |
| The same with 0.4 s per MB | 5.6; 40.9 | 11, 64, 398 | 25.5 |
| Order of completion under equal shares | 5.6; 40.9 | 10, 62, 403 | 25.7 |
| Sixteenths, and by arrival above 400 MB | 6.0; 37.3 | 3.5, 166, 298 | 25.4 |

Wrong guess: that the two exceptions cost small runs much. They cost 0.7 s, so they stay, with their guarantees. A deadline triples the small p99 at best, depends on
the resource's speed, and protects nobody from a flood, although medium runs gain. A closed loop fills with large runs under any order that favors small ones,
so their wait can exceed a client's timeout of 300 s. Serving them by arrival shortens it by over a quarter.

## What changed

| Change | Reason |
|---|---|
| Inputs above 1.5 GiB have one rank, and the contract's time orders them | Each node corrected its ranks by its own outputs, so the nodes disagreed. A backdated contract overtakes only other such inputs, which a smaller one did before |
| Among those, each doubling counts as 10 s earlier | The largest run got its rows last, and then computed for up to 24 s |
| Scanners rank by the remaining work | Cached tasks counted in full, so a run with one uncached task waited like a whole scan |
| A bulk stream moves to the other scanners only if no bulk scanner has finished a task for 60 s | By reading: under overload every large run moved after 60 s in the queue, and then took the capacity of the smaller bulk streams |
| An input in stages is bulk only above 192 MiB, or with over 40 buckets | A few megabytes waited for the unused capacity. [A similar trial](full-size-0.6.md#scheduling-trials) gained nothing, while the run queue hid its effect |
| Spools below 256 MiB have a fifth of the disk, smallest first | A node with 11 GB free served small runs at 75 to 85 s, after the large ones. By reading, they waited for [disk space](admission.md#spools) in the order of arrival |
| A semaphore keeps its waiters sorted | With 400 waiters, a turn took 243, 242, 258 µs of CPU time before, and 57, 58, 58 µs after, alternated |

The link still ranks by Arrow bytes, since compressed sizes are unknown before a scan. A grouping's estimate still comes from a sample, which hardly shrinks.

## Placement is unchanged

In that wave, four escrows each had two of the 15 large runs. An escrow already reports a run in stages on all its nodes, but only after the estimates, when a wave has been placed.

| Option | Verdict |
|---|---|
| The escrow predicts a large run from a contract without selective filters, and reports a higher level | Built, and separates two such runs in the simulator. Rejected: a probe then discloses that bit of another member's contract. It is `bench/alternatives/whole_table_placement.patch` |
| The same, reporting *saturated* or *full* | The second of two escrows got up to 35 of 36 simultaneous runs. The patch reports *busy*: 25 of 36 |
| The escrow declines after the estimates | Not built: small owners would release twice, and the requester would learn a size |
| Prefer escrows that share no host with an owner | By that wave's contracts, the largest bank's hosts would get 19 runs instead of 21 |
| Prefer those that share hosts with the fewest owners | 16 runs, but two other sites would get half of all bytes |

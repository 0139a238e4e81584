# What each change gains by itself

T1 to T9 are [the targets of release 0.3.0](README.md#names).

Many changes landed in groups, and were timed as groups. Here each one is removed alone from commit
`2c6e7b7`. The [scheduling changes](#scheduling) are removed from a later commit, and other
later changes are timed in the entries of their own topics.

## Method

Each change had an otherwise idle virtual machine with 8 cores and 32 GB. The two variants ran
alternately, in the order ABBA, with the same seed in a pair. Every result was checked. **Change** is
the median over the pairs of *with* over *without*, and **Pairs** counts those in which *with* was lower.
Four runs are listed in order, and more as a range. Machines differ by up to a factor of 2, so rows do
not compare with each other. The gains do not add up either: each is measured with all others present.

**Alternation resolves about 3%.** In a control with identical code on both sides, ten pairs differed by
-3% to +8% in CPU time, and by +1.3% in the median. For the small changes in the ledger and the
streams, both variants therefore also ran *at the same time* on one machine, which resolves about 1%. With
alternation alone, the fast quorum's four pairs ranged from +31% to -47%, and two changes seemed to gain 5 to
7% that gain under 1%.

## An analysis of 25 owners

`python -m bench t2 --banks 27 --repeats 90`. Rows marked * used `run --banks 27 --size-class small
--rate 3 --seconds 40`, because their effect depends on the mix or the time between analyses.

| Change | Removed by | CPU ms without | With | Change | Pairs | Median time |
|---|---|---|---|--:|--:|--:|
| [One node per member](control-plane.md)* | Callers always spread | 966, 933, 919, 890 | 735, 760, 762, 669 | -21% | 4 of 4 | -30% |
| Copies wait 1 s | They wait 40 ms | 679, 624, 650, 617 | 524, 530, 541, 577 | -16% | 4 of 4 | -13% |
| Anti-entropy every 15 s* | Every 5 s | 622, 724, 711, 601 | 595, 644, 594, 530 | -11% | 4 of 4 | -8% |
| [Delegated approval](delegated-approval.md) | The driver never delegates | 855, 830, 812, 841 | 741, 739, 772, 766 | -10% | 4 of 4 | -12% |
| [Permit MACs](permit-macs.md) | Issuers send no tags | 756 to 1,054 | 680 to 1,101 | -7% | 13 of 16 | -3% |
| Unacknowledged release closures | An awaited append | 784 to 1,010 | 754 to 946 | -7% | 10 of 10 | -4% |
| Inline sync | Always on the thread | 784, 807, 840, 806 | 755, 749, 757, 764 | -6% | 4 of 4 | -6% |
| Cached catalogs | Fetched at each submission | 618 to 927 | 709 to 847 | -5% | 6 of 10 | -6% |
| Returns travel with permit requests | Sent at once | 1,006 to 1,221 | 1,021 to 1,127 | -4% | 8 of 10 | -1% |
| Unacknowledged permit closures | An awaited append | 698 to 897 | 656 to 853 | -3.5% | 8 of 10 | -2% |
| One write for an attempt's releases | No 1 ms delay | 449 to 1,128 | 410 to 1,152 | -3.5% | 10 of 16 | -2% |
| Early fetch | The announcement is ignored | 721 to 1,105 | 701 to 1,056 | -3% | 6 of 10 | -6% |
| Cache of 64 loaded records | Nothing is cached | 645 to 803 | 630 to 777 | -1% | 7 of 10 | -1% |

The catalogs' machine was noisy (-24% to +25% per pair), so that row and the last three show no
gain in CPU time for certain. The cache of catalogs also saves a round trip, which loopback hides.

## With a 30 ms round trip

Banks of one node were dealt to three machines, each of which delayed its packets by 14 ms. The first two
rows are `t2` on 27 banks. The last is `run --size-class small --rate 4 --seconds 25 --warm-up 20` on 99 banks,
where most pairs of nodes meet for the first time.

| Change | Median ms without | With | Change | Pairs |
|---|---|---|--:|--:|
| Delegated approval | 217, 211, 231 | 171, 172, 179 | -21% | 3 of 3 |
| Early fetch | 187, 182, 179 | 171, 172, 179 | -5% | 2 of 3 |
| [Data connections open during the permits](streams.md) | 612, 633, 578 | 580, 554, 515 | -11% | 3 of 3 |

## Cold members, for T8

`run --banks 100 --nodes-per-bank 1 --size-class small --rate 3 --seconds 45 --warm-up 30`, on loopback.

| Change | Measure | Without | With | Change | Pairs |
|---|---|---|---|--:|--:|
| One TLS context for all members | Node CPU ms | 303 to 464 | 289 to 419 | -7.5% | 6 of 8 |
| | p99 ms | 362 to 1,440 | 368 to 927 | -1.5% | 4 of 8 |
| Data connections open during the permits | Median ms | 253 to 318 | 229 to 295 | -5% | 5 of 8 |
| | p99 ms | 719 to 1,180 | 662 to 1,220 | 0% | 4 of 8 |

Neither moves the p99 on one machine, which is what T8 compares.

## The ledger

`python -m bench.ledger --seconds 10`, both variants at the same time, six pairs. CPU ms are per analysis
over five replicas. The fast quorum is commit `f7d6a54` without the last three rows and the cache of loaded
records, against its parent.

| Change | 20 a second: CPU ms without | With | Change | 16 in flight | Pairs of each |
|---|---|---|--:|--:|--:|
| [Fast quorum](fast-quorum.md) | 12.2 to 15.7 | 10.6 to 13.8 | -14% | -3% | 6 and 5 |
| [Fingerprints](ledger.md) in place of key listings | 13.2 to 19.2 | 13.1 to 19.2 | 0% | -20% | 3 and 6 |
| A plain thread in place of an executor, with inline syncs off | 13.1 to 15.9 | 12.2 to 14.6 | -8% | -2% | 6 and 6 |
| A sync inside the handler of an idle replica | 19.1 to 22.2 | 18.9 to 22.1 | -0.6% | -0.9% | 5 and 5 |
| No timer after a finished round | 13.8 to 17.5 | 13.9 to 17.3 | -0.6% | +0.2% | 4 and 1 |
| One key lookup per batch | 13.1 to 16.0 | 13.0 to 16.0 | +0.2% | -0.3% | 1 and 5 |

The key lookup and the cache of loaded records were [then removed](ledger-cpu.md). The phase at 20 a second ends before the first round of anti-entropy, so it cannot show the fingerprints.

With `--history 8000`, an empty replica that takes each page from one peer was active after 5.4, 6.2, 5.4
and 6.4 s. Taking them from all four, it needed 6.4, 6.7, 6.4 and 6.9 s: a gain of 12%.

## Streams

`python -m bench.engine --rows 1000 --repeats 400`, in sender CPU ms per analysis of 25 streams. The first
row is commit `bdfcffe` without the other three, alternated with its parent. Those ran at the same time.

| Change | Without | With | Change | Pairs |
|---|---|---|--:|--:|
| The sender pushes requests | 55, 58, 55, 54 | 50, 48, 51, 52 | -8% | 4 of 4 |
| One buffer for a small segment | 38 to 53 | 36 to 50 | -6% | 6 of 6 |
| Cached decoders | 41 to 52 | 40 to 51 | -2% | 4 of 6 |
| No exception after a complete stream | 43 to 46 | 42 to 46 | -2% | 3 of 5 |

With 100,000 rows per owner, 8-byte decimals (Arrow format 1.5) stage 80 MB instead of 120. The analysis
took 234, 247, 230 and 240 ms instead of 301, 282, 271 and 312, which is 19% less.

## Saving and reusing a join

`python -m bench.compute --gigabytes 2 --threads 8 --repeats 5`, medians in ms.

| [Change](compute.md) | Saving without | With | Change | Pairs | Reuse |
|---|---|---|--:|--:|--:|
| Up to 8 stripes | 3,006, 3,204, 2,643, 2,957 | 1,706, 1,619, 1,603, 1,441 | -46% | 4 of 4 | +5% |
| Packed columns | 1,583, 1,406, 2,017, 1,313 | 1,403, 1,057, 1,196, 1,260 | -18% | 4 of 4 | -47% |
| Encrypting into a kept buffer | 1,208 to 1,651 | 1,224 to 1,612 | -2% | 5 of 10 | Not affected |

Stripes cost 15% more CPU. The kept buffer was meant for the GIL on 32 cores, and was timed only on 8.

## A wave on too few cores

300 analyses at once on 40 banks of 5 nodes and 8 cores: `run --rate 1 --seconds 0 --warm-up 100`. A submission
that is still refused as overloaded after 30 s is not delivered, which shortens the wave.

| [Change](overload.md) | Seconds without | With | Change | Pairs | Delivered of 1,200: without, with |
|---|---|---|--:|--:|---|
| Timeouts grow when many peers are late | 85, 60, 48, 76 | 49, 47, 43, 44 | -32% | 4 of 4 | 1,088, 1,185 |
| A silence is confirmed before old work is repeated | 72, 70, 47, 54 | 39, 43, 41, 46 | -27% | 4 of 4 | 1,190, 1,200 |
| Ledger hedges wait for the fastest peer's reply time | 71, 54, 61, 81 | 58, 47, 45, 51 | -22% | 4 of 4 | 1,198, 1,195 |
| Default escrows from 8 members | 49, 41, 50, 46 | 42, 30, 46, 44 | -11% | 4 of 4 | 1,192, 1,200 |
| Two receivers for small streams, instead of eight | 56, 44, 40, 45 | 50, 33, 39, 40 | -11% | 4 of 4 | 1,133, 1,163 |
| Workers at niceness 5 | 60, 62, 50, 56 | 65, 66, 51, 63 | **+7%** | 0 of 4 | 1,199, 1,197 |

Niceness is there so that nodes answer pings and revocations. The median of a wave's 4 to 9 revocations
was 1.54, 0.76, 1.17 and 0.72 s without it, and 0.44, 1.06, 0.07 and 0.58 s with it.

## Scheduling

`python -m bench.alternatives.scheduling` removes each of seven scheduling changes from commit `246ee71`. No run of it is
recorded. [scheduling.md](scheduling.md) has single waves on 40 hosts, mostly for groups of changes.

## Scheduling

These rows are from commit `246ee71` and the [reference workload](../docs/benchmarks.md) at scale 0.1: 36 million transactions, 200 nodes
of 410 MiB, and a wave of 300 tuning analyses without faults. Every run had the same contracts. All 9,900 results were delivered and
equal to pooled DuckDB's. A wave released 5.8 to 6.4 GB under every patch.

```sh
python -m bench.alternatives.scheduling -- --cache /tmp/consentry-data
```

| [Patch](../bench/alternatives/scheduling_patches) | In place of | The patched source |
|---|---|---|
| `arrival_order` | Smallest run first | Serves every queue in order of arrival |
| `stripes_before_pruning` | Pruning before striping | Divides the whole table by stored bytes, with at least a stripe per 64 MiB, up to five. Scans still skip parts |
| `write_per_fragment` | One ledger write per request | Starts one append per fragment, all at once |
| `one_scanner` | Several scanners | Has one process in each of the two pools. Unpatched, each has two at this size, and up to six for several requesters |
| `placement_without_load` | Placement by load | Takes one of 8 escrows by the owners, and its node by the run id |
| `approvals_on_one_node` | Spreading of approvals | Sends all approvals and first requests to one node of a member |
| `no_bulk_pool` | The bulk pool | Runs all scans in the small scans' pool |

Two virtual machines of 32 cores each ran their variants in turn, three times. Times are in seconds. On the first, the order was that of the rows:

| Patch | Small p50 | Small p99 | Medium p50 | Medium p99 | Large p99 | CPU seconds | Releases, thousands | Small p50 over the wave's time |
|---|---|---|---|---|---|---|---|---|
| None | 28.4, 26.0, 26.2 | 43.7, 41.6, 45.3 | 37.8, 35.7, 40.1 | 47.3, 44.4, 48.9 | 49.8, 47.0, 51.1 | 1497, 1417, 1538 | 11.8, 11.7, 11.8 | 0.57, 0.55, 0.51 |
| `arrival_order` | 20.4, 23.7, 22.3 | 36.6, 38.9, 40.9 | 32.1, 33.2, 36.9 | 40.5, 42.6, 43.9 | 41.9, 44.2, 46.4 | 1271, 1327, 1392 | 11.6, 11.6, 11.8 | 0.49, 0.54, 0.48 |
| `no_bulk_pool` | 22.0, 23.5, 23.3 | 35.6, 40.9, 37.4 | 30.3, 36.5, 32.0 | 39.9, 43.8, 40.9 | 41.3, 45.9, 42.7 | 1242, 1386, 1290 | 11.5, 11.8, 11.6 | 0.53, 0.51, 0.55 |
| `one_scanner` | 25.8, 25.2, 24.9 | 39.9, 40.6, 40.4 | 34.3, 34.7, 33.6 | 41.2, 41.6, 41.9 | 41.5, 41.7, 41.5 | 1242, 1252, 1253 | 11.0, 11.6, 11.7 | 0.62, 0.60, 0.59 |
| All seven | 30.5, 27.6, 23.7 | 46.4, 42.9, 39.4 | 32.9, 31.2, 28.6 | 46.6, 43.6, 39.9 | 45.4, 42.3, 39.9 | 1272, 1167, 1112 | 15.7, 14.6, 14.6 | 0.65, 0.63, 0.59 |

There the unpatched source always ran first, and always used the most CPU time. The second machine therefore rotated the order within each three
variants. Other guests slowed its first three runs: those of the first three rows.

| Patch | Small p50 | Small p99 | Medium p50 | Medium p99 | Large p99 | CPU seconds | Releases, thousands | Small p50 over the wave's time |
|---|---|---|---|---|---|---|---|---|
| None | 32.4, 24.7, 26.7 | 60.9, 40.6, 43.6 | 50.7, 34.1, 37.9 | 66.6, 44.2, 47.3 | 69.0, 46.7, 49.5 | 2051, 1404, 1492 | 12.7, 11.7, 11.6 | 0.47, 0.53, 0.54 |
| `arrival_order` | 27.2, 26.9, 22.8 | 52.3, 46.6, 40.4 | 48.0, 40.0, 35.5 | 58.6, 51.2, 44.6 | 60.7, 53.5, 46.2 | 1768, 1606, 1393 | 11.8, 11.5, 11.8 | 0.45, 0.50, 0.49 |
| `placement_without_load` | 34.0, 22.8, 21.7 | 55.9, 37.6, 35.2 | 52.4, 32.3, 30.3 | 64.0, 42.7, 37.4 | 67.8, 44.0, 40.0 | 2012, 1336, 1212 | 12.1, 11.8, 11.9 | 0.50, 0.52, 0.54 |
| `approvals_on_one_node` | 26.7, 19.8, 22.8 | 47.4, 31.9, 35.3 | 38.9, 26.9, 32.2 | 50.2, 34.2, 37.9 | 52.9, 35.7, 40.7 | 1570, 1074, 1216 | 11.8, 11.6, 11.2 | 0.50, 0.55, 0.56 |
| `stripes_before_pruning` | 35.4, 28.6, 32.0 | 48.0, 42.7, 45.1 | 40.5, 35.6, 36.9 | 51.1, 44.2, 46.7 | 54.2, 46.8, 49.5 | 1625, 1407, 1486 | 16.4, 16.1, 17.0 | 0.65, 0.61, 0.65 |
| `write_per_fragment` | 25.8, 23.3, 23.6 | 44.5, 38.8, 38.9 | 37.9, 34.2, 34.5 | 49.1, 42.7, 42.5 | 52.0, 44.6, 44.7 | 1565, 1346, 1350 | 11.6, 11.9, 11.6 | 0.50, 0.52, 0.53 |

**The CPU time of identical runs varied by 8% on one machine and by 46% on the other, so three runs resolve only large effects.** The nodes kept 30 of the 32 cores
busy in every run, and a wave's time is its CPU time over 30. The last column cancels the machine's speed, and shows whether small analyses finish earlier than the rest.

| Change | What it gains by itself on one machine |
|---|---|
| Pruning before striping | The only gain in time. Without it the small p50 is 9 to 20% higher, and there are 29 to 46% more releases. The waits for scanners add up to 8,900 to 11,600 s instead of 2,600 to 5,800 |
| Several scanners | Small analyses finish relatively earlier (0.55 against 0.60). But one scanner took 12 to 19% less CPU time, and was no slower in any class |
| Smallest run first | Nothing. Arrival order had the lower small p99 in five of six pairs |
| The bulk pool | Nothing. At this size only runs in stages are bulk, since the limit of 192 MiB does not scale |
| One ledger write per request | Nothing. The ledger probably batches concurrent appends anyway |
| Placement by load | Nothing, as expected where all nodes share one set of cores |
| Spreading of approvals | A loss. One node took 18 to 24% less CPU time than the unpatched source, and 0 to 20% less than `write_per_fragment`, which ran next to it |
| All seven | The small p99 is the same within the noise. Without them, the wave took 15 to 28% less CPU time |

The guess was that removing any one change would bring back much of the wait of 0.3.0. It was wrong here. With 200 nodes on 32 cores, the queue that matters is the kernel's,
which no node orders, and a small analysis spends about 11 s before its approval is complete. Spreading work over more processes then only adds their cost.
That does not show that the changes are useless on 40 hosts, where five are saturated and the others have idle cores. **No change was removed alone there.**

## Still not timed alone

- In [overload.md](overload.md): slower pings, shared heartbeats, the queue before overflow, and the
  private template. In [real-machines.md](real-machines.md): the bound of 12 large pulls.
- The transport's [first design](transport.md), whose choices had no earlier version to compare with.

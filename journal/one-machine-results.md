# Release 0.4.0 on one machine

Trino, the other two id forms and the fixed cost, on virtual machines of 32 cores and 125 GB. The two sides of each comparison
ran alternately, three times, with the same contracts and without faults. Every run is listed. Other guests shared the hosts, and the CPU time
of identical runs differed by up to 80%, so compare within a pair. Every delivered result equalled pooled DuckDB's.

## Against Trino

Commit `b1378f0` and Trino 434, at scale 0.2: 72 million transactions with integer ids, and all 36 analyses. A larger size was not tried, for lack of time.
Trino had statistics and 200 warm-up analyses, and ran 32 at a time. The 200 nodes had 57 warm-up analyses.

```sh
python -m bench.reference local --cache CACHE --scale 0.2 --analyses all --passes warm_up,wave,each --fault-share 0 --output OUTPUT
python -m bench.reference trino OUTPUT/0[23]*.pass --trino-home /tmp/trino --cache CACHE --warm-up 200
```

| | Consentry | Trino | Ratio by pair | Target |
|---|---|---|---|---|
| Wave: analyses per core-hour | 384, 601, 512 | 244, 435, 345 | 1.57, 1.38, 1.48 | 4 |
| Small p50, seconds | 48.7, 30.1, 35.7 | 67.3, 33.2, 51.2 | 0.72, 0.91, 0.70 | 0.5 |
| Medium p50 | 69.1, 42.3, 50.5 | 80.1, 45.7, 64.6 | 0.86, 0.93, 0.78 | 0.5 |
| Large p50 | 90.7, 58.5, 69.2 | 119, 71.0, 103 | 0.76, 0.82, 0.67 | 0.5 |
| Each analysis alone: analyses per core-hour | 703, 842, 770 | 112, 279, 181 | 6.3, 3.0, 4.3 | |
| Small p50, seconds | 0.27, 0.24, 0.26 | 0.91, 0.34, 0.72 | 0.29, 0.69, 0.36 | 0.5 |
| Medium p50 | 0.95, 0.87, 0.93 | 2.06, 1.00, 1.33 | 0.46, 0.87, 0.70 | 0.5 |
| Large p50 | 1.13, 1.00, 1.13 | 0.96, 1.27, 1.29 | 1.18, 0.79, 0.88 | 0.5 |

**The target is missed.** The second pair had the quietest machine, and other guests took much of it during Trino's third run. The nodes used 3.2, 2.0 and 2.4 times
pooled DuckDB's CPU time in the wave, but only 1.2, 1.0 and 1.1 times with each analysis alone. That pass has more large analyses, so the two do not isolate the cost of concurrency.

## IBAN and UUID account ids

Commit `7f35416` against 0.3.0 (`cf38b7c`), at scale 0.1 with 410 MiB per node. Each release loaded its own tables. Times are in seconds.

```sh
python -m bench.reference local --cache CACHE --id-form iban --store RELEASE --analyses all --fault-share 0 --timeout-seconds 180
```

| Wave of 300 | IBAN: 0.3.0 | IBAN: 0.4.0 | UUID: 0.3.0 | UUID: 0.4.0 |
|---|---|---|---|---|
| Delivered | 297, 297, 297 | 300, 300, 300 | 300, 300, 300 | 300, 300, 300 |
| Small p50 | 21, 20, 18 | 63, 48, 45 | 19, 18, 17 | 40, 41, 58 |
| Small p99 | 74, 59, 52 | 134, 92, 80 | 47, 47, 45 | 67, 69, 93 |
| Medium p50 | 34, 31, 27 | 114, 89, 78 | 22, 23, 21 | 60, 59, 87 |
| Medium p99 | Refused; slowest delivered 84, 70, 60 | 146, 112, 114 | 49, 52, 47 | 74, 76, 112 |
| Large p99 | 81, 64, 57 | 148, 114, 117 | 47, 50, 46 | 77, 79, 114 |
| Held out: small p50 | 21, 18, 17 | 57, 44, 44 | 17, 16, 17 | 44, 41, 64 |
| Held out: small p99 | 65, 61, 53 | 120, 81, 77 | 48, 47, 45 | 60, 62, 90 |
| Held out: medium p99 | 76, 58, 53 | 143, 109, 111 | 42, 48, 45 | 73, 75, 111 |
| Held out: large p99 | 79, 61, 57 | 145, 113, 116 | 47, 49, 46 | 76, 77, 112 |
| Released GB | 36.4, 36.9, 30.7 | 22.0, 18.7, 18.9 | 22.7, 21.7, 21.4 | 14.8, 15.8, 16.0 |
| Held out: released GB | 11.3, 10.9, 11.1 | 9.0, 6.3, 6.3 | 8.3, 7.9, 7.5 | 5.1, 6.0, 5.4 |
| Nodes' CPU time | 2,075, 1,870, 1,504 | 4,320, 3,380, 3,224 | 1,059, 1,137, 1,074 | 2,304, 2,336, 3,220 |
| The same over pooled DuckDB's | 2.8, 2.5, 2.0 | 5.6, 4.4, 4.2 | 2.3, 2.5, 2.4 | 5.1, 5.1, 7.1 |

**On one machine, 0.4.0 takes about twice the CPU time of 0.3.0, and is slower in every class.** It releases 51 to 75% of the bytes, and delivers the three
analyses that 0.3.0 refuses for memory. Other guests slowed the first pair's 0.3.0 and the third pair's 0.4.0.

The cause is not isolated. Integer ids were not run on this machine, so it may not depend on the id form. One guess is that encoding saves bytes that cost
nothing on loopback. Another is that the limit for stages shrinks with a node's memory, while the fixed cost of a bucket does not.

## Fixed cost

`python -m bench fixed-cost --banks 25 --nodes-per-bank 3 --repeats 60 --seed 1`, with the same two commits.

| Milliseconds | 0.3.0 | 0.4.0 |
|---|---|---|
| Median time | 106, 82, 84 | 109, 107, 103 |
| CPU time of the node processes | 409, 337, 339 | 520, 515, 491 |
| CPU time of the senders and scanners | 63, 57, 57 | 157, 158, 152 |

**It rose by 3, 31 and 23%, so the limit of 10% is missed.** The first run of 0.3.0 had a slower machine.

# The largest owner's sender

## Problem

In a 5 GB join, one bank has 26% of the rows, and its sender finished last: 0.55 s against 0.3 s for the
others. On [real machines](real-machines.md), the 50 GB self-join spent 16 s of 37 on 1 Gbit/s links.

`python -m bench.streams` times one sender with 8 streams of 1,048,576 cached rows, in the self-join's five
columns. Unless stated otherwise, runs alternated on a 32-core machine with a load average of 20 to 60, where
only CPU times and counts are reliable.

## Encoding

A third of the sender's work built the dictionary of the same string column for each segment. Its threads
also contended for the GIL, which Arrow, BLAKE3 and OpenSSL release in every call.

| Each row adds to the one above | Sender CPU, ms | Context switches |
|---|---|---|
| Before | 919, 796, 803 | 4,224, 3,980, 3,970 |
| One buffer per segment instead of about 20 | 770, 814, 743 | 3,036, 3,026, 2,721 |
| Short repeated strings are cached as dictionaries | 591, 614, 561 | 2,178, 1,710, 2,067 |

The first gain is within the noise in CPU time, and is kept because it removes code. The event loop, which
encrypts and writes, still uses about 290 ms, so the wall time has not measurably changed.

A cached dictionary holds the values of excluded rows. It is therefore sent only if the segment uses all of
them, and is otherwise rebuilt. At first only cached dictionaries were sorted. Rereading the code showed that the order
then told the escrow whether the excluded rows held a further value, so now all are.

## Encryption on threads: no gain

The guess was that the event loop limits the sender. `bench/alternatives/threaded_encryption.patch` replaces
asyncio's TLS layer with one that encrypts on the executor. The loop's CPU time fell from 243 to 274 ms to
111 to 134 ms, but context switches tripled, and the samples showed waits for the GIL. On an idle machine:

| | On the loop | On threads |
|---|---|---|
| Uncompressed, one run | 447 ms; 595 ms of CPU | 533 ms; 774 ms of CPU |
| Compressed, the first measurement of two runs | 311, 376 ms | 510, 513 ms |

Only several sender processes would avoid the GIL. They would split or duplicate the column cache, and
were not built.

## Compression

The choice by address was already right in both cases: the 7.2 GB were compressed, and loopback is not. So
the link could only gain from a better ratio. One segment of the 50 GB data set, one thread, best of five:

| Five columns | Bytes per row | Encoding, ns per row | Decoding |
|---|---|---|---|
| zstd level 1 | 12.9 | 122 | 45 |
| zstd level 3, summed over columns | 11.9 | 231 | 52 |
| **Byte planes, then level 1** | 10.8 | 73 | 40 |

Parquet's delta encoding, with zstd, was better for sorted columns (0.6 bytes against 2.1 for the timestamp) and
worse for the others. It was not built, since the escrow would have to parse untrusted Parquet. For a segment of
10,000 rows, planes save 18% of the bytes, and decoding takes 61 ns instead of 44.

| `bench.streams`, compressed | zstd | Planes and zstd |
|---|---|---|
| Bytes | 106 MB | 71 MB |
| At 1 Gbit/s (`tc tbf`), three runs | 921, 947, 911 ms | 837, 848, 879 ms |
| Sender CPU in those runs | 1,330, 1,412, 1,311 ms | 1,217, 1,092, 1,423 ms |
| Unlimited link, idle machine | 311 to 424 ms | 657 ms, one run |

The CPU gain of one thread does not survive eight. The cause is probably the GIL again: on six threads the
split ran only 2.3 times faster than on one. So planes win where a link is the limit, as when 25 owners send
to a few escrow nodes, and one large owner on a 10 Gbit/s link loses up to half of its rate. The 50 GB join
was not repeated for this entry.

## Small analyses

On 25 banks of one node at scale 0.1, senders used 94 ms per analysis and receivers 21, in one instrumented
run before the changes above. Scans were 46 ms of that:

| Scans | Share of streams | ms per analysis |
|---|---|---|
| Partial aggregates in DuckDB | 7% | 17 |
| Parts that were not cached yet | 2% | 13 |
| Cached columns | 90% | 16 |

The rest is TLS, the kernel, three wake-ups per stream, new connections and background loads of the cache.
No function had more than 6% of the samples. Nothing was found that would bring streams near their floor,
and the effect of the changes above on this workload was not measured.

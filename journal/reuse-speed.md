# The speed of reuse

[Target T7](README.md#names) asks for a reuse that is 10 times faster than recomputation. It was 1.66 times faster, and seemed to
have regressed from 0.30 to 0.43 s. [compute.md](compute.md) has the earlier work.

Figures are from the worker's functions, called with 32 threads on a step of 57 million rows and 2.2 GB. The
query reads four of its ten columns, 400 MB. The machine was shared, so CPU time and counts repeat and wall
times do not. `python -m bench.compute --gigabytes 5 --threads 32` times the same jobs.

## The regression

The suspect was loading in groups. Three reuses in new processes, at a load average of 90 to 105:

| Commit | CPU s | Page faults | Wall ms |
|---|---|---|---|
| `6ed4f84`, before groups | 1.46, 1.44, 1.39 | 79,000 to 88,000 | 404, 399, 365 |
| `8f90616`, six groups in flight | 1.43, 1.52, 1.51 | 117,000 to 123,000 | 464, 442, 350 |
| `2c6e7b7`, three in flight | 1.38, 1.34, 1.35 | 84,000 to 89,000 | 277, 246, 245 |

Groups did cost page faults, and the smaller window had already removed that. **The job had not regressed.**
The 0.30 s was one run, and no longer than the job alone took at that commit, although an analysis adds about
70 ms. The likely cause is the machine: this job is a chain of thread wakeups, and one commit took 135 to 200 ms
and 250 to 300 ms within three minutes. That is not confirmed, since the whole benchmark of `6ed4f84` failed
while it started on this machine.

## Roofline

Over preloaded batches the query takes 40 to 45 ms, and decryption needs 40 to 100 ms of CPU. With 70 ms for
consent and delivery the floor is about 115 ms, or 6 times faster than a recomputation of 711 ms. On one
machine the target is out of reach.

## Changes

A counter on `PyEval_SaveThread` showed that even `from_buffers` and `chunked_array` release the GIL, and a
cast does so four times. Context switches about equal the releases. Each row reverts one change, in three
alternated rounds at a load average of 25 to 43.

| Reverted | Reuse in a new worker: CPU s | Its faults | Warm: CPU s | Its faults |
|---|---|---|---|---|
| Nothing | 1.14, 1.13, 1.63 | 55,000 to 64,000 | 0.88, 0.91, 1.07 | 8,000 to 12,000 |
| DuckDB widens the numbers | 1.45, 1.57, 1.81 | 106,000 to 127,000 | 1.16, 1.22, 1.12 | 23,000 to 41,000 |
| That, and bare buffers in place of IPC streams | 1.47, 1.41, 1.49 | 87,000 to 101,000 | 1.16, 1.19, 1.34 | 42,000 to 53,000 |

- **Widening in SQL** is the gain for reading: half as many bytes are in flight. It needs each record's width,
  which only the new layout states. A decimal is packed to 32 bits only if it has at most nine digits.
- **Bare buffers** gain nothing for reading by themselves. Saving took 12,000 to 20,000 context switches with
  them and 23,000 to 32,000 without.
- **No BLAKE3 for a step**, whose checksum nothing read. It was 2% of the profile, less than the noise.
- **The [warm worker](compute.md#a-warm-worker-for-large-jobs)** that saved the step usually runs the reuse.

Back to back, the job went from 237 and 252 ms to 149 and 168 ms in a new worker, and to 108 and 125 ms in a
warm one. On an idle machine `27ea6b8` took 862 ms to recompute, 2.55 s to save and 306 ms to reuse: 2.8 times
faster. A fault of that commit, since fixed, probably slowed the recomputation and so raised the ratio.
Partial outputs keep the IPC layout and their checksum, because other nodes read them.

## Saving is still expensive

It costs 1.7 s more than recomputation and each reuse gains 0.56 s, so on one machine a step pays after three or
four reuses. Of one save's 1.8 s, 0.2 s built the hash table, 1.2 s joined and wrote, and 0.3 s ran the query.
The join and its export alone take 0.65 s. The writers make 7,000 of its 21,000 GIL releases.

## Tried without gain

| Idea | Result |
|---|---|
| Building the arrays in the scanning thread, so that prefetch threads only decrypt | The prototype took 120 ms against 150. Built properly, 182 ms against 190 by the medians of eight rounds, within noise. Removed |
| No prefetch thread | 190 to 280 ms against 135 to 200 |
| Eight groups in flight, or batches of two to eight row groups | No consistent gain |
| Groups of 128 MiB | Half the context switches, but 1.1 million faults for a save against 0.75 million |
| 16 writers, a larger streaming buffer, no insertion order | No gain |
| mimalloc for Arrow | 13,000 faults, but of huge pages, and often a longer first job |
| Keeping the step decrypted in memory | Not built. It would save about 70 ms, and hold plaintext of one contract beyond its attempt, outside the quota |

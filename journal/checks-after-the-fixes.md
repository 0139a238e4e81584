# Do the fixes since 0.6.0 cost speed, or break the upgrade?

The fixes add reservations, indexes and reads to the path of a run, and protocol version 7 is the first that nodes reach one at a time.
Both questions were measured at 3d3d09fa.

## A wave

`python -m bench.reference measure wave-cost` ran alternately on both commits, on 32 cores that ran nothing else. All 300 results of each run were right.

| Figure, in run order | 0.6.0 | With the fixes |
|---|---|---|
| The nodes' CPU time | 652, 492, 632 s | 492, 458, 587 s |
| Small p99 | 23.3, 17.8, 22.2 s | 17.8, 16.5, 21.5 s |
| Ledger batches per analysis | 173, 170, 177 | 168, 173, 176 |
| Time that the virtual CPUs waited for the host's | 43, 8, 36 s | 7, 3, 63 s |

The ranges overlap, and the slow runs are those in which the host was busy. So this shows neither a cost nor a gain. The workload sets no quota, and so does not time reservations.

## The upgrade

`python -m tests.faults --upgrade-from c3416d7 --duration 180` upgrades 30 nodes under load, rolls one bank back, and upgrades it again.

| Run | Verdicts | Delivered |
|---|---|---|
| 1, at 17f923de | P4 unknown, and the others valid | 636 of 894: failed |
| 2, at 3d3d09fa | All valid | 991 of 991, with a p99 of 13.5 s |

In run 1, a submission outside the first wave took a median of 0.03 s until 50 s after the last upgrade, and then 5 to 30 s for two minutes. In those minutes, 360 nodes of
another test rotated their keys on the same disk, and the load average exceeded 200. All 49 unfinished runs waited for an officer, whose calls had timed out.
Run 2 had the same seed and limits, without that other test. The shared disk is the likely cause, but a run with an injected disk stall has not confirmed it.

## Key rotations on too few cores

That other test ran three alliances of 120 nodes on two cores, to find why one of 24 simultaneous `rotate-keys` commands had once exited with 1.
Then 55 of 72 did, each because one request took over 10 s. A request may now take the command's `--timeout`. One such alliance alone converged in 41 s, twice.
Each roster version still stores all members' documents, so those 24 rotations write 3 GB.

## Clients' histories

At afb83dcc, a separate checker read six minutes of clients' requests under kills, pauses, partitions, old and empty disks, with all revocation scopes.
It found no violation in 1,491 runs, 1,662 deliveries and 1,386 table changes, and detected each of 15 deliberate edits of that history.

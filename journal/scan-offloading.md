# Offloading scan tasks

## Problem

In a wave on 40 hosts, the largest bank's five hosts were saturated by scans, and differed in speed by a factor of 2 to 3, which changed within minutes.
One lost 55% of its time to the hypervisor. The other four were done after 45 s and it after 88 s, with the longest stream of 72 runs. In another wave, one slow host
of a mid-size bank delayed 30 runs by up to 55 s.

Part ranges are equal, and those of runs in stages never moved. For the others, the escrow [also requested a lagging range](scheduling.md#unequal-replicas) from the
next replica. That ended 25 runs per wave with an aborted stream that had carried rows.

## Options

| Option | Verdict |
|---|---|
| A node declines a part range that it has not begun, and names an idle replica | Not built. It needs no extra bytes, and relieves the slow link too. But a queue gives turns to the least recently served analyst, and cached outputs leave at once, so many ranges begin early and could not move. A run alone always begins at once. Five escrow nodes need the same answer, also after a restart |
| Ranges in proportion to speed | Not built. Speeds change within a wave, all of whose ranges are fixed in its first 15 s. Changing bounds miss the scan cache |
| More, smaller ranges, pulled on demand | Not built. Each costs a logged release for each escrow node, and node processes are already saturated |
| **A replica runs a waiting scan task, and returns the output to the node that sends it** | Chosen. Escrows, the release log and the replacement of a failed replica are unchanged, and each task is still evaluated once |

## Design

- A node's backlog is the estimated cost of its unfinished tasks. While it has one, it polls the other nodes five times a second. Keeping backlogs equal needs no measure of speed: they reach zero together.
- It assigns a task while its backlog exceeds a replica's by two tasks and 10%. Small tasks compare only the small backlogs, so they do not wait for the bulk ones to diverge.
- Only a task that waits for a scanner moves, from the stream that the node would serve next. The replica serves it first in its pool, and has at most half of its scanner count, plus one, from each node.
- A stream that is limited by its scans starts more tasks than the node has scanners while a replica is ahead. Otherwise a run alone would have no waiting task.
- After any error, a stall or 20 s, the task runs locally, and that replica gets none for 5 s. So refusals and limits arise as before.
- The replica verifies its copies against the caller's block checksums. Both must have the same version of Consentry and DuckDB.
- The caller caches the output, so each part range keeps its replica.

## Measurements

`bench.unequal_replicas` on four cores of a shared machine: an owner with three nodes on a core each, of which busy loops leave the last about a third.
Ten runs in stages and six others start at once, and each result is checked. Old and new alternated.

| | Median run, s | Last run, s | Aborted streams | One run alone, s |
|---|---|---|---|---|
| The escrow's second request | 10.6, 14.0, 11.8 | 18.6, 26.3, 20.6 | 6, 6, 6 | 3.6, 3.5, 3.6 |
| Offloading instead | 8.9, 9.3, 9.3 | 12.2, 12.9, 12.3 | 0, 0, 0 | 3.4, 3.3, 3.1 |
| **The same, once a lag has lasted for four polls** (one run) | 8.8 | 12.9 | 0 | 2.9 |

All three cores are then busy until the last second. A run alone gains little here, since each node has only six tasks.

With four runs in stages and twelve others, offloading gained nothing: the last run took 12.7 and 11.8 s against 12.3 s, and the median 9.3 and 8.6 s against 7.5 s.
The second request had already balanced that mix, with 9 aborted streams. These runs did not alternate, and the first overlapped with another benchmark.

Wrong guess: that the tolerated lag alone keeps equal nodes from exchanging tasks. Without busy loops they moved 24 to 27 tasks, and the last run took 7.6 and 9.4 s against
6.9 and 8.4 s without offloading. Requiring a lasting lag left 10 moves, and 8.8 s in one run. The remaining cost is within this machine's noise, and was not isolated.

## Limits

- An offloaded output crosses a link twice, and the slow node still sends its whole range. That helps a slow CPU, and not a slow link, whose range is [requested again](lagging-part-ranges.md).
- Estimates, tasks below a sixteenth of the usual cost, and tasks with over 1 MiB of join keys stay where they are. So does a task that has started.
- An idle node gets tasks even if it is the slow one.

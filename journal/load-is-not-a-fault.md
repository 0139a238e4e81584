# Load is not a fault

## The problem

On a saturated machine without any fault, a wave of 100 analyses ran up to 188 final jobs. A node whose timers were late reported
that it was impaired, and callers then repeated its drivers, jobs and streams elsewhere. Waiting also cost CPU time: each queued
stream caused five calls a second to its sender, and two or three to its receiver.

Counters in the nodes attributed the hedges of one wave. Of about 210, 114 followed a report of impairment, and every such
report came from late timers. About 35 followed a late pong. No worker was taken for hung, and no ledger lost its majority.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Is a late node slow or loaded? | The kernel's run queue delay, from `schedstat`. Lateness that it explains is *busy*, which only ranks the node later. The rest is *impaired* | Never reporting lateness: a throttled node would not be avoided. Comparing a node with its peers: the preferred node of a busy owner is an outlier too |
| When is a stream, job or driver repeated? | After 0.5 s of continuous silence | Cancelling the loser: its owners have already released their rows |
| When is a cheap call repeated? | At once, within a budget of 2% of the operations; otherwise after 0.5 s | A budget for all hedges: one real fault needs a hedge for every call in flight |
| Is a stream lost or queued? | The sender writes all heartbeats, for a second per call from its node. The receiver reports only rows and silence | One heartbeat per peer: it misses one dropped connection. A growing interval: a heartbeat's constant timing is a documented guarantee |
| When is a peer pinged? | After 0.4 s without any frame. Its heartbeats come sooner, and a change of health precedes its next response | |

The rejected options were not built. The watchdog now samples every 0.2 s instead of 0.05 s.

## Wrong guesses

- Fewer pings seemed harmless. But a node learned that it was isolated only after three silences, and checked that only when pinged.
  With a `half_connected` gateway, whose new connections work briefly, the verdict alternated, and single analyses took 7 and 13 s.
  A node now checks on a timer after any silence, and stays isolated until it has had contact for 1.5 s.
- The simulator's test of brief pauses first repeated jobs for another reason: its blob store fails at once if two of three nodes are paused.

## Results

`python -m bench.reference local --scale 0.02 --id-form iban --banks 10 --wave 80 --fault-share 0`, on 5 cores of a shared machine.
Each row is one run, and all results were checked. The background load adds up to one final job.

| Version | CPU seconds | p50; slowest | Drivers | Final jobs | Streams | Pings | Worker calls for progress |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 221 | 34.8; 48.0 s | 117 | 89 for 80 runs | 1,407 | 12,692 | 43,702 |
| Busy nodes, lasting silences, the budget and fewer pings | 175 | 26.0; 37.3 s | 86 | 80 for 80 | 1,225 | 7,134 | 30,743 |
| Also pushed progress and the slower watchdog | 160 | 24.3; 34.4 s | 86 | 81 for 81 | 1,222 | 6,767 | 2,204 |

Three alternated runs followed. Their later version also has the run queue, one probe less, and unrelated changes to scans and the ledger.

| Version | CPU seconds | Slowest analysis | Final jobs per run |
|---|--:|--:|--:|
| Before | 259, 245, 262 | 56, 52, 56 s | 1.13, 1.15, 1.14 |
| After | 147, 173, 156 | 32, 38, 34 s | 1.00, 1.00, 1.00 |

The slowest small analysis, at one a second on 5 banks, with a lasting fault on `bank_01/0`. One run each, of 15 analyses before and 9 after.
Without a fault it took 0.5 s.

| | `paused` | `slow` | `hung_worker` | `dropped_data_port` | `cut_off` | `half_connected` |
|---|--:|--:|--:|--:|--:|--:|
| Before | 0.6 s | 0.9 s | 1.1 s | 1.0 s | 0.9 s | 1.1 s |
| After | 0.5 s | 0.6 s | 0.5 s | 0.8 s | 0.5 s | 2.1 s |

`half_connected` varies: eight runs before took 1.0 to 2.0 s, and four after 0.6 to 2.1 s. [A later change](bugs/brief_connections_hide_isolation.md) removed the cause of the slowest ones.

## Not solved

- A lost data path and faults at one gateway after another took 3 to 5 s, until [a later change](cost-of-waiting.md#faults).
- A run that waits at its owners still holds its permits and streams, which cost heartbeats and sweeps.
- The supervisor still checks each job and stream every 50 ms.

## Queues and full links

The rule above held for pings only. Elsewhere, [timeouts included queueing](bugs/load_evicts_nodes_and_repeats_releases.md).

| Site | Now |
|---|---|
| Joins, renewals and tasks of a staged run, `ExecuteRun`, `AwaitJob`, copies of blobs and their chunks, heartbeats and probes of permits, the list of runs that save pieces | `call_until_unreachable`: a delay only starts a watch, and a lost connection repeats the request. A refused connection, or 2.5 s of silence, fails it |
| A task, or a fetch of shuffle blocks, meets a full queue | It is repeated at the same node |
| A fetch of shuffle blocks is reset, or stalls while its path delivers | It is repeated, up to 12 times |
| All replicas of an owner are overloaded | They are asked again for about five minutes, unless one has sent rows |
| A stream's sender answers no ping | That counts only if its heartbeats are overdue too |
| A stream is silent while others on its path deliver | Its timeout grows by 1 s, or 10 s if it is large |
| A part range lags | It starts on the next replica only if it has no rows yet. This may lose some of [that change's gain](scheduling.md#unequal-replicas), which was not measured again |
| Two replicas send one stream | The one that is behind is dropped once the other is healthy, and resumes if that one stalls |
| Lost control packets and heartbeats | `TCP_THIN_LINEAR_TIMEOUTS` retransmits them without backoff |

Rejected, and not built:

- **Repeating a call after each timeout.** A reply that always takes longer than the timeout would never arrive.
- **Counting rows as a sign of life for all calls.** It would hide a blocked control port.
- **Longer timeouts while the host's TCP counters show losses.** Every saturated link has some, so faults in a wave would be detected later.

`python -m tests.faults.limited_link --megabits-per-second 4 --run-count 10` runs ten staged and ten small analyses on six emulated hosts, whose queues hold 33 packets.
Two or three such alliances shared four cores of a busy machine, so the runs vary more than the versions do.

| Version | Released bytes, as a multiple of a single run's | Evictions |
|---|--:|--:|
| 0.6.0, one run | 1.40 | 1 |
| Without the last two rows above | 1.04, 1.37, 1.08, 1.02, 1.11, 1.38 | 0, 0, 0, 0, 2, 5 |
| With all rows | 1.20, 1.15, 1.43 | 0, 6, 14 |

So the last two rows have no measured gain, except that no silence caused an eviction or a second stream with them. With all six nodes behind one loopback queue
of 8 Mbit/s, and before senders were paced, both 0.6.0 and the first rows released the rows about twice.

**Not solved.** On such links, streams still stall, and nodes report that they are impaired, probably because their ledger's batches are overdue. Streams are then repeated. The remaining evictions
found their session ended or taken over, as after a driver's move. A pong does not say why a node is impaired. [A later review](load-sites.md) has the verdict on each remaining site.
An attempt still fails if all replicas of an owner reset its connections.

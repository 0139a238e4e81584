# Slow nodes in a run with stages

## Problem

In a wave of 300 on 40 hosts, medium and large runs spent up to 50 s in `compute` after their last row had arrived, while most hosts were idle.

## Wrong guesses

Each analysis that is open for tuning ran alone on a five-node escrow on one machine, with a sixteenth of the rows, the plan of full size, and buckets of about
full size. A hook recorded when each task started, had its inputs, got memory and ended. Each figure is from one run on five cores of a busy machine.

| Guess | Measured | Verdict |
|---|---|---|
| Barriers, and serial work on the coordinating node | With 10 buckets a stage began within 0.02 s of its last input, and with 160 within 0.2 s. A staged run's final job took at most 0.08 s | Wrong |
| A task of over 128 MiB takes two slots, and leaves a core idle | On four cores the self-join's stages took 3.6 s with two slots a task, and 3.9 s with one. A wide window took 4.9 and 5.6 s, and three `DISTINCT` counts 9.3 and 12.1 s | Wrong: two slots are faster |
| A hot key under several `DISTINCT` counts | One key with 20 million rows took 2.9 s, and 8.9 s with nearly unique arguments. Half the memory and threads added at most 0.5 s | Not the 30 s. Exchanging every value by its argument took 1.3 to 1.9 times as long on a similar query, so the plan is unchanged |
| The 25,600 blocks of an exchange | The self-join took 8.5 s with 160 buckets and 4.2 s with 10, which is about 22 CPU s | Real, but about half a second on 40 cores |

The hosts' counters showed the cause. The hypervisor stole 53 and 56% of two hosts' busy time, and at least a quarter of nine hosts'. One of them computed from 46 to 94 s
without a pause, while the other four of its site mostly waited. Each node had a fixed fifth of the buckets, and every exchange waited for the slowest.

## Decisions

| Question | Choice | Other options |
|---|---|---|
| When does a node get a task? | It has at most 1.5 times its slots, the largest tasks first. The others wait at the coordinating node | All at once, as before, leaves nothing to move without repeating it |
| Who takes a waiting task? | A node with a free slot and no bucket of its own left. A slow node's tasks go to any such node at once | The task's inputs cross the escrow's links, which the owners' rows may still need |
| What if the slow node has started it? | An idle node runs one backup, once the task has taken 1.5 times the stage's median and 0.3 s. The first output counts, and the other copy is cancelled | A run of 40 buckets has one task per slot, so moving alone gains nothing there |
| From when does a task's time count? | From when the run's earlier tasks leave it a slot | Counted from the request, queued tasks looked late. In the model below, 80 buckets on equal nodes took 16.2 instead of 14.4 s |
| Does a hot key look slow? | No. The expected time grows with the input | |
| What do later stages know? | A node whose task needed a backup gets fewer tasks, in proportion to its delay, and one more for each task on time | One fewer for each backup that won was too slow: with a node of a quarter of the speed, `distinct_payers` took 10.4 to 11.2 s instead of 11.5 to 11.9 s |
| Do the owners' rows move? | No. A bucket is still pulled by its own node, so no row is released again | |

A nondeterministic task may finish on both nodes. The coordinating node accepts one output, and the execution ids keep a successor from mixing the two.
A stage that saves or reads a step keeps its nodes, since the pieces are there. A node of 0.6.0 runs moved tasks, and only ignores the cancellation.

## Measurements

Real nodes with one slot and one core each, 40 buckets, and a busy loop of higher priority on one node's core. These are the seconds from the last row to
the result, in three alternated runs. All results were equal. The machine's load rose during the series.

| Analysis | Busy loop | Before | After |
|---|---|---|---|
| `distinct_payers` | Yes | 5.9, 6.2, 6.8 | 2.4, 2.6, 2.9 |
| `risk_corridors` | Yes | 7.2, 7.6, 8.7 | 3.4, 3.8, 4.2 |
| `distinct_payers` | No | 2.0, 2.1, 2.5 | 2.1, 2.4, 2.9 |
| `risk_corridors` | No | 2.6, 3.1, 3.8 | 2.6, 2.9, 4.5 |

Without the busy loop no task had a backup. Nor had any with eight slots and 160 buckets, where the self-join took 10.2 and 8.9 s before, and 17.8 and 8.9 s after.
The slow run is unexplained. Its node processes used about a third more CPU time, which suggests the machine.

The model in `tests/unit/escrow/test_slow_nodes.py` runs the scheduler on three stages, with tasks of 2 s and five nodes of eight slots. It has no links.

| Buckets | Cores of the slow node | Fixed buckets, calculated | Now | All cores busy |
|---|---|---|---|---|
| 40 | 8; 5; 2; 1 | 6; 9.6; 24; 48 | 7.3; 10.6; 15.3; 14.4 | 6; 6.5; 7.1; 7.3 |
| 160 | 8; 5; 2; 1 | 24; 38; 96; 192 | 27; 34; 35; 33 | 24; 26; 28; 29 |

The calculation omits the tasks' variation of 20%, which the model has. Backups added at most 6% to the CPU time.

## Left open

- The gain has not been measured on real hosts.
- With one task per slot, a slow node still costs a second round, so a stage takes twice its time. More buckets would help, and cost CPU time.
- A run without stages, a stage of one task and the final job stay on the coordinating node, however slow it is.
- A hot key's task uses the threads of one node only.

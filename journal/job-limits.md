# Limits on jobs, and fairness between analysts

## The problem

On 3 banks of 3 nodes with 1 GiB, 2 threads and 2 jobs each, release 0.3.0 had these faults:

- `repeat(text, 100000000)` grew a worker to 15 GiB. DuckDB's `memory_limit` covers its buffer manager,
  and not the strings of a vector or an Arrow export. A worker that was killed raised a retryable
  error, so the run started again.
- A cross join wrote 5 GB of result in 19 s, with no end, and into the space meant for the ledger.
- Two endless recursive queries held both workers of the preferred node. The pool was first come, first
  served, and admission saw free slots, so everyone else waited there for an hour.
- A cancellation stopped attempts through their permits. A queued job has no permit yet.

## Enforcement

| Option | Verdict |
|---|---|
| A cgroup per worker | Exact, but needs a delegated hierarchy, and a node runs without privileges. Not built |
| `RLIMIT_DATA` and `RLIMIT_FSIZE` | Used for functions and planners. A warm compute worker serves jobs with different limits, and a file size limit does not bound the sum of spill files. Not built |
| DuckDB's `max_temp_directory_size` | Covers only spill files, from inside the worker. Not built |
| The node polls `/proc` and the files every 50 ms | Chosen. One mechanism covers memory, disk, result size and time. A job can overshoot by what it allocates or writes in 50 ms |

Memory is the resident size without mapped files, since staged inputs are mapped. Workers also have the
highest `oom_score_adj`, for the case that many jobs together exhaust the machine.

The kill threshold must leave room for what DuckDB does not count. Peak private memory, one run each, over
40 million rows with a 32-character string, on 4 threads:

| Query | DuckDB limit 768 MiB | 1,024 MiB |
|---|---|---|
| Self-join | 1,061 MiB | 1,296 MiB |
| Window with a sort | 905 MiB | 1,148 MiB |
| Join and grouping | 1,030 MiB | 1,364 MiB |

So a worker is killed at twice its job's limit, or at 1.25 times the node's budget, plus 256 MiB: 1,536 MiB
here. A large job gets at most three quarters of the budget at first. The first two cases above are now refused after
4.1 s (evaluated at the escrow) and 4.4 s.

A worker that dies is restarted on the staged inputs, so that no owner releases them again, and the third
death refuses the run.

## Fairness

| Option | Verdict |
|---|---|
| At most `job_count - 1` workers per analyst | Halves a lone analyst's throughput on 2 workers. Not built |
| Move others to the idle nodes | More queries fill those too. Not built |
| The largest share of another analyst does not count against a request | Chosen. No timer or estimate, and at most twice the workers. With many analysts the largest share is one or two, so little changes |

A job that has run for 10 s, or for 1 s when another analyst's job starts, gets niceness 19. That cannot be
undone without privileges, so its worker is retired afterwards.

`python -m bench.runaways endless`, 40 small analyses a row, on a shared 32-core machine at load 16:

| | Median alone | Median beside 12 endless queries |
|---|---|---|
| 0.3.0 | 73 ms | No result within 20 s |
| Now, three rounds | 69, 55, 64 ms | 62, 66, 65 ms |

The last worker stopped 10 or 11 ms after the last cancellation returned. That machine had idle cores, so this does not
show what the niceness gains. Two analysts who both fill a node still make a third wait for the time limit, and
an endless query with large inputs keeps its memory from other large jobs.

Planners have two lanes. A plan that has used 0.2 s of CPU time moves to the slow lane, or restarts there when
that has room, so it delays the quick lane by at most that time.

## Cancellation

The driver sends `CancelRun` to every node of the escrows that it has called. They cancel the run's queued and
running work, and remember it for requests that arrive later. An owner that counts rows for a precondition has
issued no permit yet either. Telling all nodes of all owners would cost 125 messages a run during a revocation,
so the count instead probes its attempt's holder, and its own guard, every 0.25 s.

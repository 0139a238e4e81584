# One task graph

## Problem

A run without stages had one path through the escrow, and a run with stages another. Shared keys, traces, key checks, group checks and
saved steps were branches in both, and about 60 combinations special-cased each other. Two fixed bugs were one rule broken on two
paths: [stages](bugs/stages_run_before_group_check.md) and [a saved step](bugs/saved_step_runs_before_group_check.md) ran before the group check.

## Design

Planner passes build a `TaskGraph` from a plan, and `verify_graph` checks it against the flows and the merged conditions. A small run is a graph
with one partition. Its last task goes through the same scheduler and the same `open_task` in the worker as any stage.

| Question | Option | Outcome |
|---|---|---|
| Who builds the graph | The planner worker | Conditions are known only with the permits, so each attempt would need a worker call |
| | The node, from the cached plan | Chosen. `planner/task_graph.py` needs no DuckDB. Only stages need the worker |
| Tasks that talk to owners | In the bucket scheduler | Not built. The partition count depends on the sizes that they return, and they have no buckets and nothing to recompute after a loss |
| | In rounds, before the stages | Chosen. Consecutive fetches share one request to each owner, which keeps the number of ledger writes |
| Group checks and saving | Tasks of their own | Each would need a worker call, and would decode its inputs again |
| | A `prelude` of the task that reads the same inputs | Chosen. `verify_graph` checks its order |
| Keys and checks in the fetcher | Flags | Replaced by one class per kind of round (`escrow/fetch/requests.py`) |
| A pass that fails on a row | Nested retries | Replaced by one loop, which denies that pass for the next attempt |

Building a graph takes 0.02 to 0.03 ms, verifying it 0.06 to 0.14 ms, and its digest 0.01 to 0.02 ms (`payee_risk` and `pass_through`, 200
calls each). A small analysis uses about 1 s of CPU time, so none of them is cached.

The scheduler does cost a small run something. These are the milliseconds of CPU time per analysis in two node processes, over 150 runs of one
grouping at three owners. The commits before and after the change alternated, on a machine whose load varied:

| | Escrow | Owner, whose code did not change | Ratio |
|---|---|---|---|
| Before | 13.1, 11.5, 8.3 | 8.5, 7.6, 5.4 | 1.54, 1.52, 1.55 |
| After | 14.7, 10.9, 9.2 | 8.9, 6.4, 5.6 | 1.66, 1.70, 1.66 |

So the escrow's node uses about 1 ms, or 9%, more per analysis. A shortcut for graphs without stages would be the second path again. No wave was compared.

## What the verifier catches

`tests/simulation/alliance/test_graph_verification.py` breaks the passes in six ways: an undeclared table, key flow or key check, a dropped row
limit or group check, and a stage that can fail before the group check. The verifier refuses each run, and no promise is broken.

The mutation `requester_plan_trusted` was no longer detected after the change. The first guess was a lost check. In fact the escrow's
verifier refused the plan that the mutated approvers had accepted, so the mutation now removes both checks.

A review suspected that the last task of a staged run kept a segment filter whose source an earlier stage reads, and so skipped rows.
It did not: only `create_plan` adds filters, and stage and reuse plans are assembled without them. The verifier now rejects such a filter anyway.

## Generated queries

31,500 new seeds gave no wrong row. They ran on several commits, all with the one executor.

| Mode | Queries | Commit | Outcome |
|---|--:|---|---|
| In process | 16,000 | `142d5633` | Two had [a wrong column name](bugs/subquery_column_named_after_replaced_call.md). One exceeded the time limit, as DuckDB itself needs minutes for it, and matched without the limit |
| | 8,000; 5,000 | `92328334`; `8fff7adb` | None differed |
| Running nodes, every allowed pair | 700; 1,300; 500 | `006b39cd`; `282ec056`; `8fff7adb` | None differed |

The TPC-H half of `make test-memory` passed on `92328334`. So did its 54 reference analyses, with the same rows at 6 banks instead of 40.

## SQL text

The last planner decision in SQL text was a comment that enabled DuckDB's top-N rewrite, which an author's literal could imitate. It is now
`Query.has_exact_top_n`. `workers/database.py` still searches each statement for `COLLATE`, a qualified `date_trunc`, and the words of a semi join
with a range. These avoid defects of DuckDB, also in postconditions and in SQL that the planner cannot model. A needless match costs only time,
but a trait that the planner missed would give wrong rows, so they stay.

## What did not shrink

The goal was 4,000 fewer lines in `planner`, `engine`, `escrow` and `consent`, and it was missed. The one executor added 1,032 lines and removed 1,049,
tests included: the two paths shared most of their code already, and the types and the verifier are new. A search for unused code found about 50 lines.

About 30 places read what releases up to 0.4.0 stored. Two are migrations already. Most others take one to five lines, and read write-once or signed records,
which a migration may not change. They stay. So does `Resources`: most of its 84 users need three or more of its members, or pass it on.

## Text keys as 64-bit words

Not built. One task of `payee_risk` with IBAN ids, 750,000 payments and 30,000 accounts, takes 250 ms on one thread of a loaded machine:

| Scan and decoding | Join | Projection | Grouping |
|--:|--:|--:|--:|
| 87 ms | 66 ms | 35 ms | 58 ms |

A prototype had halved such a join. With no strings to build either, words would save about a fifth of the task. At 330 ns a row, the join stage of 50 GB
should take about 2.5 s on an escrow's 40 cores, of the 12 s that the analysis took, so the estimated gain is 0.5 s. It would need a planner rewrite
whose validity depends on the values' lengths.

A task that only repartitions, as in a self-join, takes 600 ns a row. Encoding is 52% of that, sorting into buckets 10% and decoding 12%. No single line has over 12%.

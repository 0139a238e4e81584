# Testing pairs of mechanisms

## Problem

A run combines a layout, a reduction, fresh or retained inputs, a saved step and a guard. The differential modes covered each alone
and a few pairs, and some counted a mode although the run had not used it. The executor is to be replaced, so the tests must not read
its code. They also lowered 17 module constants through an import hook, which named each module.

## Thresholds

| Option | Verdict |
|---|---|
| Keep the hook | Every move of a constant breaks it |
| Pass a settings object to each function | Changes the signatures of the codec, the estimator and the stage planner, for values that never differ within a process |
| One object per process, from `node.toml`, which the node passes to each new worker | Chosen. Each use is one expression |

Rows that keys narrow get stages only above three eighths of a node's memory. That share was no constant, so the hook could not lower
it, and no small table had combined stages with a trace or shared keys.

## Design

The open-ended generator rarely draws a trace or a safe form. So the joins are built for the requested combination, and only the filters
and the outer query are open-ended. [The manual](../docs/testing.md#pairs-of-mechanisms) lists the evidence for each mechanism.
Combinations that a run must refuse to use are generated too, since their fallbacks are paths of their own.

Six mutations were run against the seeded slice in the test suite.

| Mutation | First version | Final version |
|---|---|---|
| Every task reads all pieces of a reused step | Wrong rows | Not repeated |
| One node omits an owner's retained parts | Wrong rows | Not repeated |
| Stages are planned without the group check | `stages + guard` unused | Not repeated |
| Every key check passes | **Survived** | Wrong rows |
| A trace stops after two rounds | **Survived** | Wrong rows |
| The escrow allows a key check under a group size | Survived | Equivalent here: the planner declares no check under a guard |

The first version compared 898 of 900 queries (seeds 1000 to 1899, at `edd84874`) without a difference, in 769 s on four cores. Each
of the 57 allowed pairs was used by at least 34 runs. The final version compared 598 of 600 (from seed 2000, at `7811444c`) and 498 of
500 (from seed 3000, at `6e4344e3`), also without a difference. Of the other six queries, five had known refusals and one no defined result.

## Wrong guesses

- **That using a pair is enough to test it.** Outer filters and aggregates hid the lost rows of two mutations, and the owner of the
  failing keys mostly referenced them itself. Each case now also selects its joined rows, and a key check also runs against a table
  whose ids are at other owners.
- **That a rule for one purpose could switch the guard on.** With a `min_group_size` in any rule, no contract used a key check or a
  saved step, even if that rule did not match it. Every result was right, and only the assertion on used pairs showed it. The
  guard now comes from table limits.
- **That any two integer columns can be traced.** From an `INTEGER` to a `BIGINT`, `share_join_keys` is refused, with no column that
  qualifies. The other direction works.

# Group sizes on safe forms only, and waivers

## The problem

Release 0.5.0 had two checks of `min_group_size`. Rules approved only [safe forms](guards.md). For SQL that an officer or a
template approved, a general check of about 1,650 lines counted the rows behind each output. It counted rows, and not their
weights. Under a limit of 10, each of these passed:

| Query | Returned |
|---|---|
| `sum(balance * (id = 7)::INT)` | One balance |
| `arg_max(name, balance), max(balance)` | A name and its balance |
| `sum(fee)`, a safe form | The only fee other than zero, because only a rule added `strict_groups` |

So an officer was told that a limit applied, and it protected nothing. The check had grown from 387 to 1,079 lines in its main file
during one release. It still had three known bypasses, and 15 tests of large groups that it refused.

## Options

| Option | Verdict |
|---|---|
| Repair the three bypasses | Weights need no special syntax, so no count of rows excludes them |
| Keep the general check as a warning against accidents | Its presence is what misleads. A postcondition on a count column does the same in one line |
| Refuse every other form | Of 50 reference and example analyses, ten statistics need `FILTER`, `max`, `stddev`, `ROLLUP` or similar |
| **Enforce safe forms strictly, and let the owner waive the limit for any other** | Chosen |

## The waiver

A waiver is part of the owner's decision, and not a condition. Conditions of all approvers merge to the strictest, so a waiving owner
just adds no size to its permit. No other member learns a new field, and none can lift another's limit. A plan without a safe form
has no check, and the escrow refuses it under any size, so a mistake elsewhere fails closed.

| Question | Decision | Why |
|---|---|---|
| What does the record hold? | The size, the limited tables and the reason | With a Boolean, a waiver of 10 on one table would cover a later limit of 100 on another |
| A waiver of a safe form? | No effect, and no record | A script that always passes the flag must not turn off the check that works |
| Two officers? | Only endorsements that waive the current limit count | A plain endorsement from before the upgrade would otherwise be half of a waiver |
| A policy that forbids waivers? | Refuses at once | Nobody could approve the contract, so it does not belong in an inbox |
| The contract's own precondition? | Review, without a waiver | The query's check is sound. A waiver would remove it to admit one bit |
| An approval of 0.5.0 with a size, on another form? | Ends, with its stored results | Its officer waived nothing |
| One on a safe form? | Stays, and new runs are strict | Its stored result met the measure that its officer was promised |

The rule that conditions only accumulate is unchanged: a renewal never removes a size. It gains one refusal, in
`approving._find_missing_waiver`. `tests/simulation/alliance/test_group_size_waivers.py` has its case and its mutation.

## A size that no policy sets

An officer can add a size after the flows are signed, so every plan of a safe form has a check.

| Option | Verdict |
|---|---|
| The policy's check in every plan | It reads rows, so no owner could send partial aggregates |
| Add a count of values other than zero to each partial sum | Every sum would release and compute more, and the flows of stored contracts lack it |
| Keep a hidden size column in the result query | A second mechanism in plans, stages and workers |
| **The same check, over the groups that reach the result** | Chosen. It reads the count or subject that partial aggregates already had |

That check refuses a join that repeats a summed row, but NULLs, zeros and the requester's rows count. It stops at a window, which can
copy a value from a dropped group, and it resolves ties under `LIMIT` to a failing group. Saved steps lost their hidden row ids, so a
run under any size reads the owners' rows again.

## Checks

- The deleted tests had 393 distinct queries over the shared test tables that had to be refused. None is a safe form.
  `disclosing_queries.sql` keeps 38, up to three of each test.
- A stored contract runs only if the new plan is within its flows. Of 3,120 requests from the planner's tests, each planned by both
  releases, 3,116 are. The other four return only constants from a table with a subject, which 0.5.0 did not release for them.

## Wrong guess

Deleting the hidden `count(*)` looked free. But it was the only partial aggregate of a `DISTINCT` or `count(DISTINCT)`, so without it
such owners would release rows, outside the approved flows. The splitter now adds that count itself.

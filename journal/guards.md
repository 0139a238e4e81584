# Guards that hold against one query

## The problem

Release 0.3.0 measured the rows behind each output and trusted any SQL that passed. Under
`min_group_size: 50`, a subject and `balance: [aggregate]`, a rule approved all of these:

| Query | Returned |
|---|---|
| `unnest(arg_min(t::VARCHAR, [''], 100000))` | The table. The list of collecting aggregates missed this signature |
| `sum(balance) FILTER (id = 7)`, or weights from a join to constants | One balance per output column |
| One customer and 49 of the requester's own | One balance |
| `HAVING sum(balance) >= $x` on a group of one | A refusal or an empty result, so the value in 34 queries |

## Options

| Option | Verdict |
|---|---|
| Forbid each trick | The approach that had failed. DuckDB's catalog has about 90 aggregates, and weights need no special syntax |
| Noise | Closes differencing too, but results stop being exact, and it needs a budget per subject |
| Always drop small groups silently | The only variant in which no refusal is an oracle. But a result would differ from pooled DuckDB without the analyst asking, so it is the opt-in `omit_small_groups` |
| **An allow-list of forms for rules, and checks before the query** | Chosen |

## What each rule prevents

| Rule | Inference without it |
|---|---|
| Only `count`, `sum`, `avg` | `max` returns a cell. `sum` minus `sum(DISTINCT)` returns a repeated one |
| One grouping, one statement, a limited table read once | Two totals that differ by one customer |
| One column per condition | `count(*) WHERE id <> 7 OR balance > x`; over a join to one customer's 20 rows, 20 tests in one query |
| Only ranges on a summed column | `balance = 100 OR balance > 1e6` pads a group without knowing anyone |
| No failing operation, and constants are evaluated first | `id = 7 AND balance > x AND CAST(name AS INT) > 0`. DuckDB also defers the error of `2147483647 + 1` until a row reaches it, and a literal with 35 decimals makes the column's cast overflow |
| `HAVING` cannot fail either | DuckDB may evaluate it on groups that a size filter drops |
| No limited table in a subquery | `region IN (SELECT region ... WHERE id = 7)`: a semi-join has no rows to count |
| One join column against the requester's rows | A table of (customer, guess, weight) |
| No preconditions of the contract | `input.row_count >= 1` answers for a group of one |
| At run time: no repeated summed row | A requester's table that lists one customer twice, or puts 50 into two groups and one more into the second. Key uniqueness is not declared, so this cannot be proved from the plan |
| At run time: NULLs and most zeros do not count | 49 closed accounts. Demanding 50 values other than zero would refuse a group of exactly 50 with one empty account, so the bound is more than half |
| No group at all is a refusal | `WHERE id = 7 AND balance > x GROUP BY region` |

## Where the check runs

| Option | Verdict |
|---|---|
| Hidden size columns in the result query, as for a contract's own condition | One pass, and it composes with partitions and reuse. But `HAVING` drops the evidence |
| `error()` in a window above the grouping | One pass, but it is right only while the optimizer neither reorders nor skips it, and it sees no empty input |
| **Separate check queries first** | Chosen. No sum is evaluated before the sizes pass. The price is a second pass, rows instead of partial aggregates, one node and no reuse. It was not measured |

The tables with a limit and the members whose rows do not count are part of the contract's computation,
from the owners' catalogs, like the subject. Other contracts keep their plans and their plan cache. The
threshold is bound at run time, because it depends on which rule matches.

An owner counts the rows of everyone but the other interested members. Two counts (all rows, and those
of uninterested members) were the first idea. Naming the victim's bank as a recipient defeats that, so
each interested owner has a count of its own.

## Wrong guesses

- The first version refused to aggregate a requester's table unless the join was on the subject. The
  registry example then needed an officer. A column that lists `join` now suffices.
- The first version treated "no group" as a refusal in the ordinary size but not in the strict one. The
  test that runs a query on both sides of the target's value found it.
- Checking before `HAVING` for every `min_group_size` would refuse the fan-in example, whose own
  condition describes its result. It applies when an owner's policy sets the limit.

## A separate attempt

307 contracts, written from the user docs alone, ran on four banks under the recommended policy. Two kinds returned
one customer's exact value. Both load chosen values into the requester's share of `alliance.accounts`: the guard did
not count those rows, but it still aggregated them. A second round, with the source at hand, added two weaker kinds.

| Query | Returned | Fix |
|---|---|---|
| `count(DISTINCT balance)` in ten groups, of which group n has the guesses with bit n set | The value, bit by bit | An officer reviews a distinct count of an `aggregate`-only column with a join or such rows |
| `sum(rate)` in the order: 60 customers, 1e300, -1e300, the target | The value. A join or the order of `owners` sets the order | Each interested member's rows have a sum of their own |
| The same with `DECIMAL(38,0)` values just below 2^127 | One comparison, as a failure | The same |
| `count(balance)` over a join that repeats the target | Whether the value is NULL | The repetition check covers counted columns |

| Option for the sums | Verdict |
|---|---|
| Review every such floating-point sum | That is the most ordinary query of an alliance |
| Bound the loaded values by a multiple of the others' sum | A multiple of 2^k still exposes k low bits of the last row, and it refuses honest data |
| Add in order of magnitude | A sort, and many loaded rows still absorb the smaller values |
| **One sum per interested member, added afterwards** | Chosen. The result depends on the others' rows only through their total |

`tests/unit/planner/test_single_values.py` has the queries. It moves an amount between the target and a peer, and
requires the same outcome.

An approval of release 0.3.0 stayed valid until an officer applied the policy again, so a contract that returned single
values could run again. A contract of an earlier format is now evaluated at each permit.

## What remains open

A refusal still says that some group which passes the filters is small, so it is an oracle on a column
that allows `filter`. In `alliance.<table>` the requester's rows cannot be told from honest ones, so they
can mark one customer's group. Both need a use besides `aggregate`. Hiding the refusal would gain nothing, because an exact
count over 50 customers and the target answers the same question.

## Loosening a policy

Whether one CEL expression implies another is not decided here. `policy/loosening.py` lists the edits that
provably tighten, and treats the rest as loosening. First-match order makes some harmless-looking edits
loosen: a new `review` rule can hide a `reject` rule, and removing an `approve` rule can pass its contracts
to a later one with weaker conditions. A proposal is tied to the version that it replaces, so a second
officer never approves a difference that nobody saw.

# Approved flows as an upper bound

## Problem

A contract stored its whole plan, every approver required equal bytes, and so [each planner version
had to stay](planner-versions.md) in the source. That ended when version 1 and 2 turned out to give
[wrong answers](plan-format.md): a requester could still name them, and a fix inside a version would
have made its stored contracts unverifiable. Each plan that releases less would also have needed a
new version.

## Options

| Option | Verdict |
|---|---|
| Add version 3, and refuse 1 and 2 for new contracts | An approver cannot tell a new contract from a stored one, since `created_at` is the requester's word. The faulty code would stay |
| Void all contracts at an upgrade | Simple, but each improvement of the planner would cost a new round of approvals at every bank |
| Keep the fragments' SQL in the contract, bind it, and compare the bound expressions | Not built. Officers and policies read `source_columns` and `row_filter`, not the SQL, so that text would need a second check. It also runs DuckDB on a requester's text for every contract |
| **Store only what officers read, and compare the derived plan with that text** | Chosen. One pure function, which the simulator runs unchanged |

## The split

| | `Flows` (`model/flows.py`) | `Plan` (`model/plan.py`) |
|---|---|---|
| Holds | Tables, columns, filter text, aggregates, column uses, key flows, result columns | All SQL: fragments, counts, steps, queries |
| Comes from | The requester, in the signed contract | Each member's own planner, through `consent/plans.py` |
| Is read by | Officers, policies, auditors | Workers |

No text of the flows is executed. Wider flows than the SQL needs only overstate what leaves.

To make plans release less, change the planner alone, and keep `count_sql` on the unreduced rows. A
plan that discloses something of a new kind needs a field in `Flows` and a numbered step in
`protocol/containment.py`. `tests/unit/protocol/plans_0.3.0.json` pins the readable text.

## Why it is as safe

The rule was that a fragment equals the approved one. It is now that a fragment is a function of one
approved fragment, so an escrow learns nothing that the approved release would not have told it.

- A narrower filter is not always less. `WHERE b > 1` under approved rows of `a` alone releases fewer
  rows, and discloses `b`. So an added term may read only approved columns, and under approved
  aggregates only their keys.
- Join keys go to other owners, who never get the source fragment. Keys of fewer rows would tell them
  which rows pass the added filter, so the source of a key flow may not gain a term.
- The approved filter must be a concatenation of the plan's own terms. Parsing it would have accepted
  `a > 1 -- AND b = 2`, which an officer could misread.
- Column uses must be listed one by one, although `output` discloses the most. A rule can test for any.

## One plan per attempt

Each permit names the digest of its issuer's plan. The escrow and every sender require all of them
to equal their own. The first design put the digest into the attempt, but then the escrow has to plan
before it asks for permits, where today it plans while the approvers do.

Owners now need the plan on every node that sends. The node that approves publishes it in the
member's ledger, keyed by the release and the computation, where it used to publish only the fact of a
match. The contract shrinks by the same SQL.

## Stored results

A fetch needs no plan, but an earlier planner may have missed a use. An owner therefore evaluates
its policy on the approved uses plus those that it finds now, and records a refusal as final. If it
can no longer plan the SQL, every released column counts as `output`.

## Measured

Release 0.3.0 planned 86 fixed and 400 generated queries under each version, and the flows were
compared with the plans of the first commit that had this check.

| Stored version | Equal | Plan releases less | Refused |
|---|---|---|---|
| 2 | 486 | 0 | 0 |
| 1 | 367 | 113 | 6 |

The six are generated queries in which a filter was reworded, or two fragments became one. Some are
computable by an argument that the comparison of text does not make. They need a new contract.

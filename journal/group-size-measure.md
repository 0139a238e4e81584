# One measure of group sizes

## The problem

[Release 0.6.0](group-size-waivers.md#a-size-that-no-policy-sets) measured an officer's or a contract's size with what partial aggregates contain.
Five kinds of query passed a size of 5 with one person's value. The same size in a policy refused each.

An officer adds a size after the flows are signed. The strict measure needs each group's count of values other than NULL and zero,
and `sum(x), count(*)` does not bound that count from below.

## Options

None was timed. They differ in what they can enforce.

| Option | Verdict |
|---|---|
| Plan every safe form with a guard | Every plain `GROUP BY` would release rows instead of aggregates |
| Add the counts to every partial sum | It changes the digest of the commonest plans, so it needs a contract term and a finalized upgrade. Stored contracts lack the counts |
| Measure strictly where the flows suffice, as for joins and counts | The commonest query, a sum over one table, stays refused. An escrow of 0.6.0 would run its weak check on the same plan, and no permit can tell it apart |
| **Require a guard in the signed computation** | Chosen. An escrow of 0.6.0 measures a guard strictly too, so an owner depends on nobody's release |

## Which tables a size covers

The first idea was to spare lookup tables, by guarding only the tables with a subject or a limit. But `accounts JOIN payments USING (region)
GROUP BY name, balance` then passes on the payments alone. Nothing distinguishes such a table from a lookup table, so a size covers all, as a rule's does.

## What remains of the weak measure

Unguarded plans still release a subject column or a row count, because the plan digest of version 6 covers them. No check reads them.
The digests and flows of 3,821 aggregating requests from the planner's tests, with and without guards and subjects, equal those of 0.6.0.

## What 0.6.0 stored

| Stored | Now |
|---|---|
| An approval with a size above the current policy's, on unguarded tables | Ends, with its results |
| One of two endorsements with such a size | The contract is refused |
| A contract with its own size and no guard | Has no new run. Its stored results stay, since they met what the requester asked for |
| An approval whose officer added no more than a table limit has | Stays, and is measured on the limited tables. The record does not say who set the size |

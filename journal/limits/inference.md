# Exact results allow inference

No promise excludes the first four, and docs/policy.md lists them. The results are exact, and these follow from that.

| Inference | Why no check removes it |
|---|---|
| Subtracting two results | Totals over 50 and over 51 customers are each valid. Refusing the second needs every earlier group of every colluding recipient, and that refusal is itself an answer |
| Padding a group with known values | What an analyst knows is not in any table |
| Probing with a filter | An exact count over 50 known customers and the target answers the same question as a refusal |
| Timing | A run's duration depends on its rows. Hiding it means padding every run to its worst case |

Noise with a budget per subject would bound the first three. It is a new feature, and breaks the promise that a result equals that of
one database.

## The requester's weights in a join of two `alliance.` tables

A sum of the requester's own column may join a limited table only on its subject, or on a column that lists `join`. The
manual's example of a safe form sums `alliance.transactions`, joined to `alliance.accounts` on another column. If the requester
is an owner, it can load weights into that table and select them by any column. The sum then shows which values of the join
column occur. That column allows `output`, so a filter probe shows the same, one value per query.

| Attempt | Result |
|---|---|
| Count every `alliance.` table as the requester's | Closes it, and sends the manual's example to an officer |
| Require enough rows of other owners in each group | Large weights dwarf them |

The exception is therefore as narrow as the example: both tables are `alliance.`, and no condition tests `_owner`.
`test_weights_of_the_requester_in_a_join_of_two_alliance_tables_need_an_officer` is expected to fail.

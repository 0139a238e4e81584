# Column uses and group sizes

## The problem

A policy allows `account_id` for `[join, group]` and `amount` for `[filter, aggregate]`, with a
minimum group size. These limits mean little if a query can return a value under another name, or
inflate a count.

## Uses

Uses flow from the result down to the scans, in the pass that also finds the required columns. An
expression that nothing reads gets no use and is not released.

| Question | Options | Decision |
|---|---|---|
| Is a returned group key `output`? | Yes: `group` then permits almost no useful query, and the basic fan-in analysis is refused under `[join, group]`. No: `GROUP BY name` lists names | No. Allowing `group` allows returning keys, and the docs say to pair it with a group size. `SELECT DISTINCT` stays `output` |
| Is `max(amount)` always `output`? | Always, or only if it reaches the result | It passes on the use of its own value, so in `HAVING` it is `filter`. The combining aggregates are an allowlist; an unknown one returns a cell |
| Is a windowed `sum` an aggregate? | By name, or never | Never: `ROWS CURRENT ROW` returns the cell |
| Does a join key leak through the other side? | Ignore it, or follow the equality | Follow it for `output`. Otherwise `SELECT i FROM range(1000000000) r(i) JOIN t ON ssn = i` returns a join-only column. Against constants, any condition passes on `group` too. Between two tables it does not, since grouping matches by the other table's key is what `join` is for |
| What is a column that is only saved? | `output`, or no use | No use. `output` would refuse saving a join key for later contracts, which are checked on their own uses |

Decorrelation adds groupings on the outer row's columns. Treating those as real group keys would
turn `SELECT (SELECT count(*) || ssn FROM ...)` into a `group` use of `ssn`, so keys that trace back
to a subquery's domain keep their use.

## Group sizes

| Option | Verdict |
|---|---|
| Add `count(*)` to the last aggregate | A join with ten constant rows multiplies every size by ten |
| The smallest distinct row count over all joined tables | Refuses any grouping by a dimension table's key, which has one row per group |
| **Distinct rows or subjects, per result column, of the tables behind it** | Chosen |

Each scan gets a hidden row number in the escrow, or uses its subject column. Hidden columns follow
the rows through joins and unions, and an aggregate counts their distinct values.

- Two reads of one table may number its rows differently, so a union of both takes the larger count
  and not the sum. Subjects are comparable across reads and owners, and are counted together.
- An inner group keeps one representative id, so an average over 1,000 one-row groups has size
  1,000. `max` over the same groups returns one group's value, and has size 1.
- The size query runs apart from the result query and may break ties differently. Rows that tie
  under a `LIMIT` therefore share their smallest size.
- A saved step stores its hidden columns, or a later contract with a minimum group size could never
  reuse it. Materializing a join of 8 million rows on 4 threads took 0.22 to 0.24 s with them and
  0.15 to 0.16 s without, over three alternating runs.

## What remains open

Without a subject column, a key from one table can borrow the row count of another table that it is
joined to. That is the same plan as grouping payments by an account's id, which must pass. Naming a
subject closes it. No size prevents `sum(amount * (id = 7))`, or differencing two results.

# Static inference

## Problem

The largest bank's links set the floor of every latency figure, and owners sent rows that no query
could use: NULL join keys, 90 days of logins for an ASOF join on 20 days of payments, and every
payment of a payer who is counted once.

## Options

| Option | Verdict |
|---|---|
| Derive more predicates in the filter pushdown | Two reads of one table would get different filters, and so two fragments: a self-join would send each row twice. It also changes the flows, preconditions and the descriptors of saved steps |
| State the inferred terms in the flows | Officers would read `TRY($since - ...)`, and a stored contract would gain nothing |
| **A pass over the finished plan, which narrows each fragment by what all its reads permit** | Chosen. Flows and `count_sql` stay the upper bound |

The pass replaced the older proof behind shared join keys. "Is not NULL", "is at least this constant"
and "occurs in that fragment" are all predicates now, and take the same route through the plan.

## Decisions

- **A term reads only released columns, and cannot fail.** The rows that it drops would otherwise
  disclose another column. The containment check verifies the columns.
- **A computed bound that overflows is no bound.** `$since - INTERVAL 1 DAY` can overflow where no row does.
- **No bound crosses a month.** January 30 at noon plus a month is later than January 31 at midnight plus a month.
- **The right side of an ASOF join takes a filter from above only if it drops the more distant rows.**
  Any other would make an older row match.
- **DISTINCT and top-N keep the fragment's columns,** so stages, reuse and the escrow's SQL are unchanged.
  For `amount >= $minimum`, an owner groups by the predicate and sends one amount for each outcome.
- **They change group sizes, so an owner applies them only if no permit sets a minimum.** A later
  `min_group_size` refuses the stored result, as it always did. A saved step keeps its sizes, so its
  contract has neither.
- **Partial aggregates take up to three keys, if a group of one row is no wider than the row.** The
  [earlier limit of one](planner.md#partial-aggregation) was measured in Arrow bytes. On the wire, a count
  that is nearly always 1 costs almost nothing.

## Measured

The tuning analyses at a tenth of full size, with integer ids and one draw of parameters. Each figure is the
compressed bytes that the three largest banks' scanners produce with that technique alone, each table in one task.
CPU time is of one run on a busy machine.

| Technique | Analysis | MB before | MB after | Owners' CPU seconds |
|---|---|---|---|---|
| NOT NULL | `payee_risk` | 139.0 | 127.6 | 2.4 to 2.7 |
| | `amount_profile` | 90.3 | 82.6 | 2.4 to 2.2 |
| | `watchlist_payments` | 8.4 | 7.7 | 0.16 to 0.17 |
| Ranges through ASOF | `takeover` | 13.5 | 4.2 | 0.35 to 0.25 |
| DISTINCT | `active_payers` | 65.4 | 3.8 | 1.2 to 2.0 |
| | `distinct_payers` | 21.0 | 18.1 | 0.58 to 0.77 |
| | `name_screening` | 0.895 | 0.895 | 0.07 to 0.06 |
| Several keys | `inflow_bursts` | 27.7 | 13.9 | 0.53 to 0.87 |
| | `shared_devices` | 7.1 | 4.6 | 0.14 to 0.17 |
| | `card_testing` | 0.104 | 0.105 | 0.06 to 0.07 |
| Top-N | `account_statement` | 0.263 | 0.016 | 1.3 to 1.2 |

No other tuning analysis changed by more than 3%. `forwarded_payments` keeps its NULL payees, because the
same rows serve as the other side of its self-join.

## What went wrong

- Bounds on a literal were silently dropped. DuckDB respells a literal that is a function's argument, so no
  text bound to the derived tree, and the check of generated SQL rejected it. A test of the row count found this.
- DISTINCT first applied wherever it was exact. For the 50 GB join under distinct counts, owners would have hashed every
  payment by its amount, to drop almost none. It now takes the same guess as partial aggregates: no continuous column.
- A derived bound served as the start of the next derivation, and came back as `(until - 1 day) + 1 day`.

## Not built

- **Sums below a join,** as in `watchlist_payments`. They add a weight column, so the size of a group after the join
  would be a sum over distinct partial rows, which neither the size rules nor the stages can express.
- **Subtracting overlapping fragments.** Reads with equal filters, or where one contains the other, already share a
  fragment. For the rest, a merged fragment would release cells that neither flow covers. No tuning analysis
  sends a row twice.

# Promises that yield to another one

In each case, keeping the promise of release 0.4.0's manual would break a more important one, or needs a new feature. Each has a
test that is marked as an expected failure.

| Promise | Exception | Why | Test |
|---|---|---|---|
| Silent peers delay the first grant by about 3 s | Nothing is granted while all of two or more peers are silent | A rolled-back member would serve revoked contracts | `test_conflicting_promises.py` |
| Identical rows are not saved twice | Concurrent runs that take over 30 s | An endless run would block the others | The same |
| A node runs at most 512 analyses | Up to 1,024 for analysts with few runs | One analyst would block all colleagues | The same |
| `rerun` repeats a run | Not at a member that was only a recipient | It would learn the SQL and parameters | `test_known_issues.py` |
| Each row leaves its owner once | A repeated attempt | An escrow keeps no input after an attempt's permits have closed | `test_stages.py` |
| A saved step serves matching queries | A `UNION`, `VARIANT` or row value; reads by position | The result would change | `test_reductions.py` |
| A precondition sees the filtered rows | A filter that stays in the escrow | The owner does not evaluate it | The same |
| A declared key check runs | A reused step replaces a side of the join | No owner sends the rows to check | The same |
| Shared keys and traces release only matching rows | Tied start rows, an unbounded outer recursion, a failing key | The result would change, or the run would not end | The same |

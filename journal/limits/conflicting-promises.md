# Promises that yield to another one

In each case, keeping the promise of release 0.4.0's manual would break a more important one, or needs a new feature. Each has a
test that is marked as an expected failure, or that asserts the limit which the manual now states.

| Promise | Exception | Why | Test |
|---|---|---|---|
| Silent peers delay the first grant by about 3 s | Nothing is granted while all of two or more peers are silent | A rolled-back member would serve revoked contracts | `test_witnesses.py` |
| Identical rows are not saved twice | Concurrent runs that take over 30 s | An endless run would block the others | `test_conflicting_promises.py` |
| `rerun` repeats a run | Not at a member that was only a recipient | It would learn the SQL and parameters | `test_known_issues.py` |
| Each row leaves its owner once | A repeated attempt | An escrow keeps no input after an attempt's permits have closed | `test_stages.py` |
| A saved step serves matching queries | A `UNION`, `VARIANT` or row value; reads by position | The result would change | `test_reductions.py` |
| A precondition sees the filtered rows | A filter that stays in the escrow | The owner does not evaluate it | The same |
| A declared key check runs | A reused step replaces a side of the join | No owner sends the rows to check | The same |
| Shared keys and traces release only matching rows | Tied start rows, an unbounded outer recursion, a failing key | The result would change, or the run would not end | The same |
| An owner-local join releases only matching rows | A failing key | The failure would be hidden | The same |
| A saved step serves matching queries | A CTE with ties that both the step and the query read; a release that shared keys reduce | The result would change, or more rows would leave | The same |
| An outcome never depends on what is saved | An owner's filter fails on a row that the step lacks | Only a fresh release reads that row | The same |
| No covered transfer moves a byte after an acknowledgment | Between the nodes of an escrow that is cut off from the revoking member | The revocation would wait for every holder | `test_revocation_limits.py` |
| A run waits for an unreachable owner until it expires | The 50th attempt that fails after requesting rows, as when only a data port is unreachable | Owners could release their rows without limit | `test_narrowed_promises.py` |
| A run that exceeds its flows is refused | A column use that only a later planner finds, if the policy allows it | An upgrade would end many approved contracts | The same |
| An acknowledged revocation reads `acknowledged` | After a restore, until every node has answered | Its reinstatement may be lost | `test_revocation_limits.py` |
| `iter_runs` ends with the schedule | A schedule with one window, whose run starts at the submission | The schedule must stay `active` so that it can be stopped. [An iteration that waited for it](../bugs/iteration_of_only_window_times_out.md) timed out in programs that work with 0.6.0 | `test_status_messages.py` |
| A contract saves up to 32 steps | Their records exceed 4 MiB | They are written in one message | `test_narrowed_promises.py` |
| The first matching template approves | A contract's own precondition, under a group or `aggregate` limit | It could count a small group | The same |
| One of two officers may add a `reject` rule | Its `when` can fail, and a later entry has conditions | The failure would free officers from them | The same |
| A group's size is its row count | An `ENUM` key | The planner cannot measure that statement | The same |
| Only `_owner` is a reserved column name | Names that contain `__consentry` | The planner generates such names | The same |
| Other members see only tables, columns and types | The catalog has parts of the policy, and the revoked escrows and counterparties | Requesters choose escrows and plan with them | `test_catalogs.py` |
| `limits.memory_bytes` is the budget of all jobs | Two retries may each get a quarter in addition, within the [measured bound](../memory-budget.md) of 5/4 | An endless retry would block the others | `test_memory_budget.py` |
| `end-recovery` needs a running majority | Their clocks must agree too | The hold needs the majority's time | `test_recovery.py` |
| Confirmed data is never lost | `end-recovery` on a majority of replacements, while the only ledger is on a missing node | That node cannot be told from a destroyed one, and the command must work then. [A refusal](../bugs/end_recovery_discards_stopped_nodes.md) was tried and undone | `test_recovery.py` |
| A function may return any frame, and use threads | pandas periods; over 512 threads | Periods would be delivered as other values; threads could exhaust the host | `test_functions.py` |

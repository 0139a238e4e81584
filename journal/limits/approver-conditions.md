# An approver's conditions test a joint result

An approver can learn whether its own `post`, `max_result_rows` and `min_group_size` held, because a run that fails them delivers nothing. They
apply to the whole result. For the requester and for the recipient of a partition, [the other owners review them](../bugs/recipients_policy_tests_other_partitions.md).
Two cases remain. In neither does the approver choose the runs: another member submits them, and every owner has approved each.

| Case | What it learns from each run | Why it is not reviewed |
|---|---|---|
| An approver that is neither the requester nor a recipient | One bit, since its audit trail has no permit for a delivery | That is every owner of an ordinary contract. An owner with the strictest condition would send each joint analysis to the other owners' officers |
| The `min_group_size` of a recipient other than the requester | Whether the smallest group has that size | A contract's size covers every table, and does not count the recipients' rows. Copied from one owner's table limit, it would refuse every run in which each owner is a recipient |

| Option | Why it was not taken |
|---|---|
| Evaluate a recipient's conditions on its own partition only | The other partitions derive from its rows too, so it would lose their protection, which breaks P1 |
| Hide the refusal from it | A recipient sees that its partition is missing, and each delivery needs the permit of every approver |

`test_approvers_policy_cannot_test_rows_of_others` in `tests/integration/consent/test_condition_warnings.py` shows the first case as an expected failure.

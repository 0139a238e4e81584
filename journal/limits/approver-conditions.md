# An approver's conditions test a joint result

An approver learns whether its own `post`, `max_result_rows` and `min_group_size` held, because a run that fails them delivers nothing. They
apply to the whole result. So an approver that receives one partition can learn one bit about the others from each run. It does not choose the runs:
another member submits them, and every owner has approved each. The requester, who does choose them, [is refused](../bugs/attached_condition_tests_other_partitions.md).

| Option | Why it was not taken |
|---|---|
| Evaluate a recipient's conditions on its own partition only | The other partitions derive from its rows too, so it would lose their protection, which breaks P1 |
| Hide the refusal from it | A recipient sees that its partition is missing, and an owner's audit trail has no delivery |
| Refuse conditions that the other approvers lack, as for the requester | Every owner of a partitioned run would need the same policy. Two owners with different row limits could never run one |
| Do that only for approvers that own no input | Read, not built. It leaves the usual case, in which each recipient is an owner. Such an approver could also still count rows by lowering its limit after the run, since a stored result does not list its owners |
| Let each owner review the others' conditions | This would close it. It needs a further round of approval, and discloses each policy to the other owners |

`test_recipients_policy_cannot_test_another_partition` in `tests/integration/consent/test_condition_warnings.py` shows it as an expected failure.

"""Stores the execution ids of a run's outputs in space and time linear in the number of tasks.

After an exchange, every output has the id of every earlier nondeterministic task. So the ids are
grouped by stage, and all outputs with an equal group share one object.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from consentry.escrow.stages.messages import TaskOutput

_IdGroup = frozenset[tuple[str, str]]


def format_task_key(name: str, bucket: int) -> str:
    return f"{name}/{bucket}"


class ExecutionIdIndex:
    def __init__(self) -> None:
        self._interned_groups: dict[_IdGroup, _IdGroup] = {}
        self._groups: dict[str, list[_IdGroup]] = {}  # By output id

    def extract_ids(self, output: TaskOutput) -> TaskOutput:
        """Record `output.execution_ids`, and return `output` without them."""
        by_name = defaultdict(list)
        for item in output.execution_ids.items():
            by_name[item[0].rpartition("/")[0]].append(item)
        self._groups[output.output_id] = [
            self._interned_groups.setdefault(group, group)
            for group in map(frozenset, by_name.values())
        ]
        return replace(output, execution_ids={})

    def has_any_id(self, output: TaskOutput, execution_ids: Mapping[str, str]) -> bool:
        items = set(execution_ids.items())
        return any(not group.isdisjoint(items) for group in self._groups[output.output_id])

    def restore_ids(
        self, inputs: Sequence[Sequence[TaskOutput]]
    ) -> tuple[tuple[TaskOutput, ...], ...]:
        """List each group in its first output only. The union of the ids and conflicts remain."""
        listed: set[_IdGroup] = set()

        def add_unlisted(output: TaskOutput) -> TaskOutput:
            groups = [group for group in self._groups[output.output_id] if group not in listed]
            listed.update(groups)
            ids = dict(item for group in groups for item in group)
            return replace(output, execution_ids=ids) if ids else output

        return tuple(tuple(map(add_unlisted, outputs)) for outputs in inputs)

"""Decides whether the inputs of a task or of a run's final job hold every row exactly once (P4)."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Protocol

from consentry.model.errors import PermissionDeniedError, UnavailableError
from consentry.model.identity import NodeId


class Output(Protocol):
    """What one task produced."""

    @property
    def layout_id(self) -> str:
        """Covers the contract, the run, its snapshots, the stages and the bucket count."""

    @property
    def buckets(self) -> tuple[int, ...]:
        """The buckets that the task consumed."""

    @property
    def execution_ids(self) -> Mapping[str, str]:
        """Names the execution of each nondeterministic task behind the output."""


def verify_inputs(layout_id: str, inputs: Iterable[tuple[Sequence[Output], Sequence[int]]]) -> None:
    """Each item pairs a relation's outputs with the buckets that their tasks must have consumed."""
    execution_ids: dict[str, str] = {}
    for outputs, expected_buckets in inputs:
        # 1. P1, P4: each output derives from the pinned snapshots of this run, by this plan.
        if any(output.layout_id != layout_id for output in outputs):
            raise UnavailableError("an input belongs to another run or plan")
        # 2. P4: no bucket is missing or repeated.
        buckets = sorted(bucket for output in outputs for bucket in output.buckets)
        if buckets != sorted(expected_buckets):
            raise UnavailableError(f"an input has buckets={buckets}; expected {expected_buckets}")
        # 3. P4: all inputs derive from the same execution of each nondeterministic task.
        for output in outputs:
            if has_conflict(execution_ids, output.execution_ids):
                raise UnavailableError("the inputs derive from two executions of one task")
            execution_ids.update(output.execution_ids)


def has_conflict(execution_ids: Mapping[str, str], other_execution_ids: Mapping[str, str]) -> bool:
    return any(
        execution_ids.get(task, execution_id) != execution_id
        for task, execution_id in other_execution_ids.items()
    )


def check_exchange(sender: NodeId, receiver: NodeId) -> None:
    """P1: no condition was checked on a stage's rows, so they never leave the escrow."""
    if receiver.member != sender.member:
        raise PermissionDeniedError(f"{receiver} is not a node of {sender.member}")

"""Describes one evaluation of a `Compute` task to a worker."""

from collections.abc import Iterable

from consentry.escrow.admission import format_requester
from consentry.escrow.attempts import Execution
from consentry.ir.graph import Compute, Load, TaskGraph, TaskInput
from consentry.workers.interface import Job, Relation, StagedInput


def create_job(
    execution: Execution,
    graph: TaskGraph,
    task: Compute,
    inputs: Iterable[StagedInput],
    memory_bytes: int,
) -> Job:
    contract = execution.entry.contract
    return Job(
        task=task,
        relations=tuple(describe_input(graph, item) for item in task.inputs),
        parameters=contract.parameters,
        conditions=execution.conditions,
        inputs=tuple(inputs),
        memory_bytes=memory_bytes,
        requester=format_requester(contract),
    )


def describe_input(graph: TaskGraph, item: TaskInput) -> Relation:
    match source := graph.get_task(item.source_name):
        case Compute():
            return Relation(item.name, source.columns)
        case Load():
            return Relation(item.name, source.columns, step_sql=source.sql)
    return Relation.from_fragment(graph.get_fragment(item.source_name), item.name)

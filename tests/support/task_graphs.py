"""Builds the tasks and jobs that an escrow derives from plans."""

from consentry.ir.graph import CheckResult, Compute, Save
from consentry.ir.plan import Plan, Query
from consentry.planner.task_graph import create_result_task
from consentry.protocol.constraints import Constraints
from consentry.wire.contract import Conditions
from consentry.workers.interface import Relation

_NO_CONDITIONS = Conditions()


def describe_job(plan, conditions=_NO_CONDITIONS, relations=(), **fields):
    """Return the fields of the `Job` or `ComputeRequest` of `plan`. `relations` are of stages."""
    task = create_result_task(plan, Constraints(conditions), [item.name for item in relations])
    loads = (Relation(step.name, (), step_sql=step.sql) for step in plan.reused_steps)
    return {
        "task": task,
        "relations": (*map(Relation.from_fragment, plan.fragments), *loads, *relations),
        "conditions": conditions,
        "result_check": CheckResult(conditions.max_result_rows, conditions.post),
        **fields,
    }


def create_key_plan(plan, task):
    """Return a plan whose result is that of the `SendKeys` or `CheckKeys` `task`."""
    by_name = {item.name: item for item in (*plan.fragments, *plan.proofs)}
    fragments = tuple(by_name[item.name] for item in task.compute.inputs)
    return Plan(fragments, task.compute.queries, ())


def create_stage(name, inputs, sql, columns, hash_sql=None, is_deterministic=True, steps=()):
    queries = (Query(name, sql, columns),)
    return Compute(name, inputs, queries, hash_sql, is_deterministic, tuple(map(Save, steps)))

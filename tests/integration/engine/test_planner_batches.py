"""A backlog of planner calls runs in batches, and no call's fault reaches another call."""

import asyncio

import pytest

from consentry.engine import pipeline
from consentry.engine.planners import Planners
from consentry.ir.plan import PlanRequest
from consentry.model.errors import InvalidContractError
from consentry.runtime.priority import attribute_work

CALL_COUNT = 40
SLOW_SQL = "SELECT " + ", ".join(f"{number} + 1 AS c{number}" for number in range(900))


@pytest.fixture
def single_calls(monkeypatch):
    """The arguments of the calls that had a worker to themselves."""
    calls, call_in_lane = [], Planners._call_in_lane

    def record_call(planners, lane, priority, function, arguments, result_type):
        calls.append(arguments)
        return call_in_lane(planners, lane, priority, function, arguments, result_type)

    monkeypatch.setattr(Planners, "_call_in_lane", record_call)
    monkeypatch.setattr(pipeline, "_CALL_CPU_SECONDS_MAX", 20)
    monkeypatch.setattr("consentry.engine.planners._QUICK_CPU_SECONDS_MAX", 20)
    return calls


async def plan_backlog(engine, inserted_sql="SELECT 1"):
    """Check the plans of `CALL_COUNT` calls, and return the outcome of one in their middle."""
    queries = [f"SELECT 1 AS c{number}" for number in range(CALL_COUNT)]
    queries.insert(10, inserted_sql)
    calls = (engine.create_plan(PlanRequest((("sql", sql),), ())) for sql in queries)
    plans = await asyncio.gather(*calls, return_exceptions=True)
    outcome = plans.pop(10)
    names = [plan.queries[0].columns[0].name for plan in plans]
    assert names == [f"c{number}" for number in range(CALL_COUNT)]
    return outcome


def test_backlog_is_batched(run_scenario, single_calls):
    @run_scenario(owner_count=0)
    async def _(escrow):
        await plan_backlog(escrow.engine)
        assert len(single_calls) == 2


def test_first_call_is_not_batched_behind_other_requesters(run_scenario, single_calls):
    @run_scenario(owner_count=0)
    async def _(escrow):
        async def create_plan(index):
            with attribute_work(f"bank_01/analyst_{index}"):
                await escrow.engine.create_plan(PlanRequest((("sql", f"SELECT {index}"),), ()))

        await asyncio.gather(*map(create_plan, range(8)))
        assert len(single_calls) == 8


def test_invalid_sql_fails_only_its_own_call(run_scenario, single_calls):
    @run_scenario(owner_count=0)
    async def _(escrow):
        outcome = await plan_backlog(escrow.engine, "SELECT FROM FROM")
        assert isinstance(outcome, InvalidContractError)


def test_slow_call_is_repeated_outside_its_batch(run_scenario, single_calls, monkeypatch):
    monkeypatch.setattr(pipeline, "_CALL_CPU_SECONDS_MAX", 0.01)
    monkeypatch.setattr(pipeline, "_CHECK_INTERVAL_SECONDS", 0.001)

    @run_scenario(owner_count=0)
    async def _(escrow):
        plan = await plan_backlog(escrow.engine, SLOW_SQL)
        assert len(plan.queries[0].columns) == 900
        assert (PlanRequest((("sql", SLOW_SQL),), ()),) in single_calls


def test_calls_of_a_killed_worker_are_repeated(run_scenario, single_calls, monkeypatch):
    wait_for_reply = pipeline._wait_for_reply

    async def kill_worker(worker, reply):
        worker.kill()
        await wait_for_reply(worker, reply)

    monkeypatch.setattr(pipeline, "_wait_for_reply", kill_worker)

    @run_scenario(owner_count=0)
    async def _(escrow):
        await plan_backlog(escrow.engine)
        assert len(single_calls) == CALL_COUNT + 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a batch is served in order")
def test_third_call_precedes_the_backlog_of_a_colleague(run_scenario, single_calls, monkeypatch):
    call, requesters = pipeline.CallPipeline.call, []

    async def record_call(self, priority, *arguments):
        result = await call(self, priority, *arguments)
        requesters.append(priority.requester)
        return result

    monkeypatch.setattr(pipeline.CallPipeline, "call", record_call)

    @run_scenario(owner_count=0)
    async def _(escrow):
        async def create_plan(requester, index):
            with attribute_work(requester):
                await escrow.engine.create_plan(PlanRequest((("sql", f"SELECT {index}"),), ()))

        calls = [("bank_01/busy", index) for index in range(CALL_COUNT)]
        calls += [("bank_01/other", CALL_COUNT + index) for index in range(3)]
        await asyncio.gather(*(create_plan(*item) for item in calls))

    assert "bank_01/other" not in requesters[4:]

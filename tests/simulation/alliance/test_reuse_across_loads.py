"""A step from an earlier snapshot serves a run only after a logged comparison or a stale pin."""

import asyncio
from dataclasses import replace
from datetime import UTC, datetime
from functools import partial

import pytest

from consentry.consent.messages import CompareSnapshots, StopAttempts
from consentry.wire.contract import ReuseDraft, ScheduleDraft
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.flow_scenarios import require_group_size
from tests.support.simulator.alliance.scenarios import SCOPE, start_workload
from tests.support.simulator.alliance.storage import Load
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER
from tests.support.simulator.loop import Violation
from tests.support.simulator.mutation import Edit, apply_mutation
from tests.support.simulator.runner import run_simulation

FILTERED_APPEND = Load("append", passes_filter=False)
APPEND, UPSERT, REPLACEMENT = Load("append"), Load("upsert"), Load("replace")
HANDLE_COMPARISON = "consent.approval.comparisons:Comparisons._handle_comparison"
COMPARE_FRAGMENT = "consent.approval.comparisons:Comparisons._compare_fragment"
CONFIRM_REUSE = "escrow.reuse_checks:confirm_reuse"
LIST_CANDIDATES = "consent.approval.stale_pins:StalePins._list_candidates"


async def save_step_and_load(workload, loads):
    """Save a step, then apply `loads[i]` at `OWNERS[i]`."""
    reuse = ReuseDraft(("joined",), "1h")
    await workload.run_analysis(workload.create_draft(reuse=reuse))
    await asyncio.sleep(1)
    for owner, load in zip(OWNERS, loads, strict=False):
        load = replace(load, time=workload.world.loop.now)
        workload.world.storages[owner].add_load(TABLES[0], load)


async def run_after_loads(loads, delay_seconds=0.0, **fields):
    """Return whether the second run reused the step, and the number of comparisons."""
    async with start_workload(0) as workload:
        await save_step_and_load(workload, loads)
        await asyncio.sleep(delay_seconds)
        analyst = await workload.run_analysis(workload.create_draft(**fields))
        assert analyst.status.state == "ready"
        counts = workload.world.counts
        return bool(counts["computations with reuse"]), counts["snapshot comparisons"]


async def run_window_after_first_declaration():
    async with start_workload(0) as workload:
        world, analyst = workload.world, Analyst(workload.world, REQUESTER)
        await save_step_and_load(workload, [Load("append", is_first_declaration=True)])
        now = world.list_machines(OWNERS[0])[0].environment.get_time()
        world.storages[OWNERS[0]].complete_through = datetime.fromtimestamp(now - 100, UTC)
        fields = {"schedule": ScheduleDraft("1s", "3s"), "max_runs": 1, "max_staleness": "1m"}
        await analyst.submit(workload.create_draft(**fields))
        run = workload.start(workload.follow_run(analyst, 1))
        await asyncio.sleep(10)
        world.require(not run.done(), "P4", "a window has read an incomplete table")
        world.storages[OWNERS[0]].complete_through = datetime.fromtimestamp(now + 100, UTC)
        await run
        assert analyst.status.state == "ready"
        times = [item.complete_through for item in analyst.status.inputs if item.owner == OWNERS[0]]
        world.require(None not in times, "P4", "a window has read an incomplete table")


async def interrupt_buffered_comparison(interrupt, is_holder_silent):
    """Await `interrupt(workload)` while the owner's reply is in its send buffer."""
    async with start_workload(0) as workload:
        world = workload.world
        await save_step_and_load(workload, [FILTERED_APPEND])
        world.slow_work_probability = 0.0  # A slow holder would be bypassed by fences.

        def get_extra_delay(source, destination, request, is_reply):
            is_stop = is_holder_silent and isinstance(request, StopAttempts)
            return 3.0 if is_stop else 2.0 * (is_reply and isinstance(request, CompareSnapshots))

        world.network.get_extra_delay = get_extra_delay
        await Analyst(world, REQUESTER).submit(workload.create_draft())
        await asyncio.sleep(1)
        assert world.counts["snapshot comparisons"] == 1
        [requester] = world.list_machines(REQUESTER)
        requester.pause()  # So that it does not cancel the job
        await interrupt(workload)
        await asyncio.sleep(3)
        requester.resume()


async def revoke_purpose(workload):
    await workload.officers[OWNERS[0]].revoke(SCOPE)


async def purge_pinned_snapshot(workload):
    await workload.purge_table(OWNERS[0], TABLES[0])


async def run_with_min_group_size():
    """A policy adds the condition, so the escrow learns it only from the permits."""
    async with start_workload(0) as workload:
        await save_step_and_load(workload, [FILTERED_APPEND])
        await require_group_size(workload.world)
        analyst = await workload.run_analysis(workload.create_draft())
        assert [miss.reason for miss in analyst.status.reuse_misses] == ["min_group_size"]


@pytest.mark.parametrize(
    ("loads", "fields", "expected"),
    [
        ([FILTERED_APPEND], {}, (True, 1)),
        ([FILTERED_APPEND, FILTERED_APPEND], {}, (True, 2)),
        ([FILTERED_APPEND, APPEND], {}, (False, 2)),
        ([UPSERT], {}, (False, 1)),
        ([REPLACEMENT], {}, (False, 1)),
        ([APPEND, UPSERT], {"max_staleness": "1m"}, (True, 0)),
        ([REPLACEMENT], {"max_staleness": "1m"}, (False, 1)),
        ([APPEND], {"max_staleness": "1m", "delay_seconds": 70}, (False, 1)),
        ([FILTERED_APPEND], {"max_staleness": "1m", "delay_seconds": 70}, (True, 1)),
    ],
)
def test_reuse_and_comparison_count_follow_the_loads(loads, fields, expected):
    assert run_simulation(run_after_loads(loads, **fields)) == expected


MUTATIONS = {
    "row_counts_not_compared": (
        Edit(COMPARE_FRAGMENT, "== await count_rows(tails[1])", "<= await count_rows(tails[1])"),
        partial(run_after_loads, [APPEND]),
        "not all of",
    ),
    "upsert_compares_as_identical": (
        Edit(COMPARE_FRAGMENT, "is None: return False", "is None: return True"),
        partial(run_after_loads, [UPSERT]),
        "not all of",
    ),
    "one_identical_owner_suffices": (
        Edit(CONFIRM_REUSE, "all(outcomes)", "any(outcomes)"),
        partial(run_after_loads, [FILTERED_APPEND, APPEND]),
        "not all of",
    ),
    "comparison_not_logged": (
        Edit(HANDLE_COMPARISON, "await self._replies.open_releases(", "[] and ("),
        partial(run_after_loads, [FILTERED_APPEND]),
        "comparison .* is not durably logged",
    ),
    "comparison_despite_min_group_size": (
        Edit(CONFIRM_REUSE, "not execution.conditions.allows_single_values", "False"),
        run_with_min_group_size,
        "despite a min_group_size",
    ),
    "owner_keeps_buffered_reply": (
        Edit("consent.permits.replies:ReplyReleases.open_releases", "not is_received", "False"),
        partial(interrupt_buffered_comparison, revoke_purpose, True),
        "comparison .* revoked",
    ),
    "escrow_keeps_unanswered_call": (
        Edit(
            "consent.permits.attempts:request_outcome",
            "unanswered[node] += 1",
            "unanswered[node] += 0",
        ),
        partial(interrupt_buffered_comparison, revoke_purpose, False),
        "comparison .* revoked",
    ),
    "pin_older_than_max_staleness": (
        Edit(LIST_CANDIDATES, "(contract.max_staleness_seconds or 0)", "1e9"),
        partial(run_after_loads, [APPEND], delay_seconds=70, max_staleness="1m"),
        "older than a load",
    ),
    "missing_time_counts_as_complete": (
        Edit("consent.approval.stale_pins:_is_complete", "current.complete", "earlier.complete"),
        run_window_after_first_declaration,
        "incomplete table",
    ),
    "stale_pin_skips_a_replacement": (
        Edit(
            LIST_CANDIDATES,
            "await resources.tables.find_predecessor( current[name], pin.snapshots[name] )",
            "current[name].__replace__(snapshot_id=pin.snapshots[name])",
        ),
        partial(run_after_loads, [REPLACEMENT], max_staleness="1m"),
        "older than a load",
    ),
}


@pytest.mark.parametrize("name", MUTATIONS)
def test_mutation_is_detected(name):
    edit, run_scenario, message = MUTATIONS[name]
    run_simulation(run_scenario())
    with apply_mutation([edit]), pytest.raises(Violation, match=message):
        run_simulation(run_scenario())


@pytest.mark.parametrize("is_holder_silent", [False, True])
def test_purge_discards_a_buffered_comparison(is_holder_silent):
    run_simulation(interrupt_buffered_comparison(purge_pinned_snapshot, is_holder_silent))


async def race_with_comparison(seed):
    """An append, a revocation or a purge starts when an owner receives `CompareSnapshots`."""
    async with start_workload(seed, (OWNERS[0], ESCROW), has_stages=seed % 4 == 0) as workload:
        world, random = workload.world, workload.random
        await save_step_and_load(workload, [FILTERED_APPEND, FILTERED_APPEND])

        async def append_rows(workload):
            world.storages[OWNERS[0]].add_load(TABLES[0], replace(APPEND, time=world.loop.now))

        def interrupt_run(machines):
            workload.disturb(machines)
            interrupt = random.choice([revoke_purpose, purge_pinned_snapshot, append_rows])
            world.counts["refusing interruptions"] += interrupt is not append_rows
            workload.start(interrupt(workload))

        def observe_request(caller, callee, request):
            if isinstance(request, CompareSnapshots):
                world.report_event("comparison", world.machines[callee])

        world.network.request_observers.append(observe_request)
        workload.add_trigger("comparison", random.randint(1, 2), interrupt_run)
        for max_staleness in ("0s", "1m", "0s"):
            await workload.run_analysis(workload.create_draft(max_staleness=max_staleness))
        # Only a revocation or a purge that such a request has started may precede all replies.
        assert world.counts["snapshot comparisons"] > 0 or world.counts["refusing interruptions"]
        return world.counts["snapshot comparisons"]


def test_promises_hold_when_a_change_races_with_a_comparison():
    comparison_counts = [run_simulation(race_with_comparison(seed)) for seed in range(16)]
    assert sum(map(bool, comparison_counts)) >= 12

"""Requests to an escrow that is slow or down neither accumulate nor outlast their cause."""

import asyncio
from collections import Counter
from dataclasses import replace

import pytest

from consentry.client.loading.methods import REMOVAL_TIMEOUT_SECONDS
from consentry.consent.invalidation import erasures
from consentry.consent.invalidation.deletion_reports import ReportDeletion
from consentry.consent.messages import DeleteDerivedData, ListDependencies, ListHoldings
from consentry.contracts.table_rules import TableChange
from consentry.escrow.store.objects import RESULT_GROUP, SAVED_STEP_GROUP
from consentry.ledger.messages import LedgerBatch
from consentry.transport.background_calls import RETRY_SECONDS_MAX
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS
from consentry.wire.consent import Scope
from consentry.wire.contract import ReuseDraft
from consentry.wire.storage import TableInfo
from tests.support.simulator.alliance.alliance import Alliance, use_hash_signatures
from tests.support.simulator.alliance.data import TABLES
from tests.support.simulator.alliance.scenarios import delay_requests, start_workload
from tests.support.simulator.alliance.users import OFFICER, Analyst, Officer
from tests.support.simulator.alliance.workload import (
    ESCROW,
    INITIAL_POLICY,
    MEMBERS,
    OWNERS,
    RETAINING_POLICY,
    Workload,
)
from tests.support.simulator.runner import run_simulation

REQUEST_TYPES = (DeleteDerivedData, ListDependencies, ListHoldings, ReportDeletion)
PENDING_GROUPS = ("pending_deletion", "pending_erasure", "unreported_deletion")


def delay_handlers(world, delay_seconds=3 * DEFAULT_TIMEOUT_SECONDS):
    """Delay each handler. Return the peak count of each caller and limit."""
    running_counts, peak_counts = Counter(), Counter()

    def wrap_handler(node, handler):
        async def handle_slowly(peer, request):
            key = node, peer.member, request.get_concurrency_limit()
            running_counts[key] += 1
            peak_counts[key] = max(peak_counts[key], running_counts[key])
            try:
                await asyncio.sleep(delay_seconds)
                return await handler(peer, request)
            finally:
                running_counts[key] -= 1

        return handle_slowly

    for machine in world.machines.values():
        handlers = machine.transport.dispatcher._handlers
        handlers |= {item: wrap_handler(machine.node, handlers[item]) for item in REQUEST_TYPES}
    return peak_counts


async def list_requests(world, seconds):
    """Return the requests of `REQUEST_TYPES` that any node sends during `seconds`."""
    requests = []
    world.network.request_observers.append(lambda _, __, request: requests.append(request))
    await asyncio.sleep(seconds)
    return [item for item in requests if isinstance(item, REQUEST_TYPES)]


def count_open_records(world, groups):
    machines = world.machines.values()
    return sum(item.ledger.count_open_local(group) for item in machines for group in groups)


def test_slow_escrow_of_39_revoking_members_deletes_everything_and_becomes_idle():
    async def run_scenario():
        banks = [*(f"bank_{index}" for index in range(36)), *MEMBERS[:3]]
        workload = Workload(Alliance(0, dict.fromkeys(banks, 1) | {ESCROW: 3}))
        world = workload.world
        workload.may_reject = False
        workload.officers = {name: Officer(world, name) for name in (*banks, ESCROW)}
        await world.boot_all()
        policy = replace(INITIAL_POLICY, trusted_escrows=(ESCROW,))
        await asyncio.gather(*(item.apply_policy(policy) for item in workload.officers.values()))
        analysts = {name: Analyst(world, name) for name in banks}
        for name, analyst in analysts.items():
            await analyst.submit(workload.create_draft(owners=(name,)))
            await workload.follow_run(analyst, 0)
            assert analyst.status.state == "ready", analyst.status.message
        peak_counts = delay_handlers(world)
        for name, analyst in analysts.items():
            await workload.officers[name].revoke(Scope("contract", analyst.status.contract_id))
        await asyncio.sleep(400)
        assert count_open_records(world, [RESULT_GROUP, *PENDING_GROUPS]) == 0
        assert await list_requests(world, 130) == []
        assert all(count <= key[2].request_count_max for key, count in peak_counts.items())
        escrow_counts = [count for key, count in peak_counts.items() if key[0].member == ESCROW]
        assert max(escrow_counts) == 1

    with use_hash_signatures():
        run_simulation(run_scenario())


def test_purges_at_a_slow_escrow_stay_within_their_limit_and_finish(monkeypatch):
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            world = workload.world
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",), "1h")))
            peak_counts = delay_handlers(world)
            arguments = OWNERS[0], TABLES[0], REMOVAL_TIMEOUT_SECONDS
            purges = [workload.start(workload.purge_table(*arguments)) for _ in range(12)]
            [owner] = world.list_machines(OWNERS[0])
            for _ in range(20):
                await owner.process.run(owner.services.holdings.list_holdings, OFFICER)
            await asyncio.sleep(900)
            assert all(task.done() for task in purges)
            assert count_open_records(world, [SAVED_STEP_GROUP, *PENDING_GROUPS]) == 0
            assert await list_requests(world, 130) == []
            assert all(count <= key[2].request_count_max for key, count in peak_counts.items())

    monkeypatch.setattr(erasures, "_REPETITION_PERIOD_SECONDS", 100.0)
    run_simulation(run_scenario())


async def complete_purge(workload):
    """Purge the snapshot that the analyses read. Return the report and the seconds until it."""
    owner, get_time = workload.world.list_machines(OWNERS[0])[0], workload.world.loop.time
    snapshot_id = f"{TABLES[0]}.{workload.world.storages[OWNERS[0]].snapshot_numbers[TABLES[0]]}"
    change, started_at = TableChange(TableInfo(TABLES[0], (), "new", 1, 1, 0.0, ""), 1), get_time()
    purge = owner.services.erasures.complete_purge(change, [snapshot_id])
    return await owner.process.create_task(purge), get_time() - started_at


def test_purge_waits_for_a_slow_escrow_and_sends_each_request_once():
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            await workload.officers[OWNERS[0]].apply_policy(RETAINING_POLICY)
            await workload.run_analysis(workload.create_draft(reuse=ReuseDraft(("joined",), "1h")))
            peak_counts = delay_handlers(workload.world, 1.5 * DEFAULT_TIMEOUT_SECONDS)
            change, _ = await complete_purge(workload)
            assert (change.pending_escrows, change.deleted_step_count) == ((), 1)
            purge_keys = [key for key in peak_counts if "for purges" in key[2].name]
            assert [peak_counts[key] for key in purge_keys if key[0].member == ESCROW] == [1, 1]

    run_simulation(run_scenario())


def test_purge_waits_for_a_slow_escrow_with_a_silent_minority():
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            await workload.run_analysis(workload.create_draft())
            delay_handlers(workload.world, 1.5 * DEFAULT_TIMEOUT_SECONDS)
            workload.world.list_machines(ESCROW)[0].pause()
            change, _ = await complete_purge(workload)
            assert change.pending_escrows == ()

    run_simulation(run_scenario())


def test_purge_waits_for_a_slow_acknowledgment():
    async def run_scenario():
        async with start_workload(0, [OWNERS[0]]) as workload:
            await workload.run_analysis(workload.create_draft())
            delay_requests(workload, LedgerBatch, seconds=2.9)
            change, _ = await complete_purge(workload)
            delay_requests(workload)
            assert (change.waiting_for, change.pending_escrows) == ((), ())

    run_simulation(run_scenario())


@pytest.mark.parametrize("fault", ["pause", "crash"])
@pytest.mark.parametrize("live_node_count", [0, 1])
def test_purge_reports_a_silent_escrow_without_the_timeout_for_slow_ones(fault, live_node_count):
    async def run_scenario():
        async with start_workload(0, [ESCROW]) as workload:
            await workload.run_analysis(workload.create_draft())
            delay_handlers(workload.world)
            purge = workload.start(complete_purge(workload))
            await asyncio.sleep(1)
            machines = workload.world.list_machines(ESCROW)
            for machine in machines[live_node_count:]:
                getattr(machine, fault)()
            change, seconds = await purge
            assert change.pending_escrows == (ESCROW,)
            assert seconds < DEFAULT_TIMEOUT_SECONDS

    run_simulation(run_scenario())


@pytest.mark.parametrize("change_count", [1, 20])
def test_changes_during_an_outage_share_one_retry_loop(change_count):
    async def run_scenario():
        async with start_workload(0) as workload:
            world, officer = workload.world, workload.officers[OWNERS[0]]
            await officer.apply_policy(RETAINING_POLICY)
            drafts = [workload.create_draft() for _ in range(change_count)]
            analysts = [await workload.run_analysis(draft, 0) for draft in drafts]
            await asyncio.sleep(20)
            world.list_machines(ESCROW)[0].crash()
            for index, analyst in enumerate(analysts):
                await officer.revoke(Scope("contract", analyst.status.contract_id))
                await officer.apply_policy(replace(RETAINING_POLICY, max_result_rows=100 + index))
                await workload.purge_table(OWNERS[0], TABLES[1])
            await asyncio.sleep(300)
            assert 0 < len(await list_requests(world, 300)) <= 300 / (RETRY_SECONDS_MAX / 2)
            await world.boot_all()
            await asyncio.sleep(RETRY_SECONDS_MAX + 5)
            assert count_open_records(world, [RESULT_GROUP, "pending_deletion"]) == 0

    run_simulation(run_scenario())

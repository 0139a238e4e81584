"""The ledger rounds of one analysis that rules approve."""

import asyncio
from collections import Counter, defaultdict

import pytest

from consentry.consent.approval.validity import PreviewDeliveries
from consentry.consent.messages import GetCatalog, RequestPermit
from consentry.consent.webhook_list import WEBHOOK_GROUP
from consentry.escrow.messages import CancelRun, ExecuteRun
from consentry.ledger.messages import Accept, Append, LedgerBatch, ListOpen
from consentry.model.encoding import encode
from consentry.wire.consent import Scope
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.users import Analyst
from tests.support.simulator.alliance.workload import ESCROW, MEMBERS, OWNERS, REQUESTER
from tests.support.simulator.runner import run_simulation


def get_round_name(operation):
    """Name a write by the first component of its first key, and any other round by its type."""
    if isinstance(operation, ListOpen) and operation.groups == [WEBHOOK_GROUP]:
        return "ListOpen(webhook)"
    records = [operation.proposal] if isinstance(operation, Accept) else []
    records += operation.records if isinstance(operation, Append) else []
    return records[0].key.partition("/")[0] if records else type(operation).__name__


def count_rounds(world):
    """Return counters of the later rounds and calls. Operations in one batch share a round."""
    counts, calls, rounds = defaultdict(Counter), Counter(), set()

    def count_batch(caller, callee, request, is_reply):
        if isinstance(request, LedgerBatch) and request.operations and not is_reply:
            round_id = (caller, world.loop.now, encode(request.operations))
            counts[caller.member][get_round_name(request.operations[0])] += round_id not in rounds
            rounds.add(round_id)
        elif isinstance(request, RequestPermit | GetCatalog) and not is_reply:
            calls[callee.member, type(request)] += 1
        return 0.0

    world.network.get_extra_delay = count_batch  # It sees a round's batches at one time.
    return counts, calls


async def run_analysis(workload):
    analyst = Analyst(workload.world, REQUESTER)
    await analyst.submit(workload.create_draft())
    await analyst.fetch_result(REQUESTER)
    await asyncio.sleep(2)
    return analyst


@pytest.mark.parametrize("seed", range(3))
def test_owner_needs_one_read_and_three_writes(seed):
    async def run_scenario():
        async with start_workload(seed, MEMBERS) as workload:
            workload.world.slow_work_probability = 0.0
            await run_analysis(workload)  # Fills the caches of catalogs and plans
            await run_analysis(workload)
            counts, calls = count_rounds(workload.world)
            await run_analysis(workload)
            assert workload.world.counts["delivered results"] == 3
            for owner in OWNERS:
                # The decision's round starts with its coverage, and includes the execution permit.
                assert counts[owner].pop("release")  # One for each stream
                assert counts[owner] == {
                    "ReadLast": 1 + calls[owner, GetCatalog],
                    "coverage": 1,
                    "permit": calls[owner, RequestPermit],  # One for each download
                }
            download_count = calls[OWNERS[0], RequestPermit]  # The client may interrupt one.
            assert counts[REQUESTER].pop("ListOpen(webhook)", 0) <= 1  # Renews the list's lease
            assert counts[REQUESTER].total() <= 8 + 2 * download_count
            del counts[ESCROW]["ReadKeys"]  # One for each chunk after the first
            assert counts[ESCROW].total() <= 3 + 4 * download_count

    run_simulation(run_scenario())


def test_status_of_a_finished_run_costs_an_owner_one_read():
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            analyst = await run_analysis(workload)
            request = PreviewDeliveries(((analyst.status.contract_id, (), ESCROW),))
            gateway, owner = (workload.world.list_machines(name)[0] for name in MEMBERS[:2])
            counts, _ = count_rounds(workload.world)
            previews = await gateway.process.run(gateway.transport.call, owner.node, request)
            assert previews[0].refusal is None
            assert counts[owner.node.member] == {"ReadLast": 1}

    run_simulation(run_scenario())


def test_refused_run_is_cancelled_only_at_the_escrow_that_its_driver_called():
    async def run_scenario():
        async with start_workload(0, MEMBERS) as workload:
            workload.world.slow_work_probability = 0.0
            callees = defaultdict(set)

            def record_call(caller, callee, request, is_reply):
                if not is_reply:
                    callees[type(request)].add(callee.member)
                return 0.0

            await workload.officers[OWNERS[0]].revoke(Scope("purpose", "fraud"))
            workload.world.network.get_extra_delay = record_call
            analyst = Analyst(workload.world, REQUESTER)
            await analyst.submit(workload.create_draft(escrows=(ESCROW, *OWNERS)))
            await asyncio.sleep(10)
            assert callees[CancelRun] == callees[ExecuteRun] == {ESCROW}

    run_simulation(run_scenario())

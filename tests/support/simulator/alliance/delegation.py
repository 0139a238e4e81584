"""Scenarios in which the escrow obtains approvals and permits in one call."""

import asyncio

import pytest
from msgspec.structs import replace

from consentry.consent.messages import NotifyChange, ProposeAttempt
from consentry.model.errors import PermissionDeniedError
from consentry.wire.consent import Scope
from tests.support.simulator.alliance.scenarios import start_workload
from tests.support.simulator.alliance.workload import ESCROW, OWNERS


async def propose_run_without_requester(seed):
    """The escrow tries to use the contract's only slot for a run of its own."""
    async with start_workload(seed) as workload:
        world, proposals = workload.world, []
        [escrow], [owner] = world.list_machines(ESCROW), world.list_machines(OWNERS[0])

        def delay_first_proposal(source, destination, request, is_reply):
            if isinstance(request, ProposeAttempt) and destination == owner.node and not proposals:
                proposals.append(request)
                return 0.5
            return 0.0

        async def propose_other_run():
            attempt = replace(proposals[0].attempt, run_id="requester.other")
            with pytest.raises(PermissionDeniedError, match="has not approved the run"):
                await escrow.transport.call(owner.node, replace(proposals[0], attempt=attempt))

        world.network.get_extra_delay = delay_first_proposal
        analysis = workload.start(workload.run_analysis(workload.create_draft()))
        while not proposals:
            await asyncio.sleep(0.01)
        await escrow.process.create_task(propose_other_run())
        await analysis


async def revoke_decision_that_a_read_misses(seed):
    """A late proposal guards its permit by a new generation, but an older decision was chosen."""
    async with start_workload(seed, OWNERS[:1]) as workload:
        world, officer = workload.world, workload.officers[OWNERS[0]]
        scope, arrival_time = Scope("purpose", "fraud"), world.loop.now + 2.9

        def get_extra_delay(source, destination, request, is_reply):
            if isinstance(request, ProposeAttempt) and destination.member == OWNERS[0]:
                return max(0.0, arrival_time - world.loop.now)
            return 20.0 * isinstance(request, NotifyChange)

        async def crash_and_revoke(machine):
            await asyncio.sleep(0.02)
            machine.crash()  # Before it has distributed the chosen decision
            await officer.reinstate(scope, await officer.revoke(scope))

        def handle_event(name, machines):
            is_first = not world.counts["revocations"] and world.loop.now < arrival_time
            if name == "Approval" and machines[0].node.member == OWNERS[0] and is_first:
                workload.start(crash_and_revoke(machines[0]))

        world.network.get_extra_delay = get_extra_delay
        world.event_listeners.append(handle_event)
        await workload.run_analysis(workload.create_draft())


SCENARIOS = (propose_run_without_requester, revoke_decision_that_a_read_misses)

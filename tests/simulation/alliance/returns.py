"""Scenarios in which a dishonest member asks the escrow to return delivery permits."""

import asyncio
import contextlib

from consentry.consent.messages import DeleteDerivedData, EndDelivery
from consentry.escrow.messages import OpenDelivery
from consentry.model.consent import Permit
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from tests.simulation.alliance.clients import ClientConnection
from tests.simulation.alliance.data import RESULT_CHUNK_COUNT
from tests.simulation.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.simulation.alliance.users import ANALYST
from tests.simulation.alliance.workload import ESCROW, OWNERS, REQUESTER


def record_open_requests(world):
    requests = []
    world.network.request_observers.append(
        lambda _, __, request: isinstance(request, OpenDelivery) and requests.append(request)
    )
    return requests


async def call_escrow(world, request):
    [machine] = world.list_machines(REQUESTER)

    async def call():
        with contextlib.suppress(ConsentryError):
            await machine.transport.call(NodeId(ESCROW, 0), request)

    await machine.process.create_task(call())


async def _end_and_revoke(workload, permit_set):
    permits = tuple(
        (NodeId(signed.member, 0), decode(signed.payload, Permit).variant)
        for signed in permit_set.permits
    )
    await call_escrow(workload.world, EndDelivery(permit_set.attempt, permits))
    await asyncio.sleep(1.5)
    await workload.officers[OWNERS[0]].revoke(SCOPE)


async def read_after_ending_delivery(seed):
    """The gateway ends its attempt, and presents the same permits after a revocation."""
    async with start_workload(seed) as workload:
        world = workload.world
        world.checker.dishonest_member = REQUESTER
        requests = record_open_requests(world)
        delay_requests(workload, DeleteDerivedData)
        await workload.run_analysis(workload.create_draft(), fetch_count=1)
        await _end_and_revoke(workload, requests[-1].permit_set)
        await call_escrow(world, OpenDelivery(requests[-1].permit_set, 0))


async def end_delivery_of_another_gateway(seed):
    """The requester ends the attempt of another member's gateway, whose client reads slowly."""
    async with start_workload(seed) as workload:
        world, recipient = workload.world, OWNERS[1]
        draft = workload.create_draft(recipients=(REQUESTER, recipient))
        analyst = await workload.run_analysis(draft, fetch_count=0)
        requests = record_open_requests(world)
        workload.add_trigger(
            "write",
            RESULT_CHUNK_COUNT,
            lambda _: workload.start(_end_and_revoke(workload, requests[-1].permit_set)),
        )
        connection = ClientConnection(world, ANALYST, recipient, analyst.status.run_id, 3.0)
        await connection.fetch_result(world.list_machines(recipient)[0])


RETURN_SCENARIOS = (read_after_ending_delivery, end_delivery_of_another_gateway)

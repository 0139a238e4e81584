"""Scenarios in which a dishonest member asks the escrow to return delivery permits."""

import asyncio
import contextlib

from msgspec.structs import replace

from consentry.consent.messages import DeleteDerivedData, FinishedAttempt, ReturnPermits
from consentry.escrow.messages import OpenDelivery
from consentry.model.encoding import decode
from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.wire.consent import DeliveryEnd, Permit
from tests.support.simulator.alliance.clients import ClientConnection
from tests.support.simulator.alliance.data import RESULT_CHUNK_COUNT
from tests.support.simulator.alliance.dishonest import create_end_request
from tests.support.simulator.alliance.scenarios import SCOPE, delay_requests, start_workload
from tests.support.simulator.alliance.users import ANALYST
from tests.support.simulator.alliance.workload import ESCROW, OWNERS, REQUESTER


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
    await call_escrow(
        workload.world,
        create_end_request(
            workload.world.list_machines(REQUESTER)[0].signer, permit_set.attempt, permits
        ),
    )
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


async def return_delivery_without_gateway(seed):
    """The escrow returns a permit while the gateway still relays to a slow client."""
    async with start_workload(seed) as workload:
        world = workload.world
        analyst = await workload.run_analysis(workload.create_draft(), fetch_count=0)
        requests = record_open_requests(world)
        [escrow], [gateway] = world.list_machines(ESCROW), world.list_machines(REQUESTER)

        async def return_permit():
            [signed] = [
                item for item in requests[-1].permit_set.permits if item.member == OWNERS[0]
            ]
            permit = decode(signed.payload, Permit)
            own = escrow.signer.sign(DeliveryEnd(permit.attempt_id))
            replayed = gateway.signer.sign(DeliveryEnd("0" * 64))
            end = [None, own, replace(own, member=REQUESTER), replayed][seed % 4]
            request = ReturnPermits((FinishedAttempt(permit.attempt_id, permit.variant, end),))
            await escrow.transport.call(NodeId(OWNERS[0], 0), request)

        async def return_and_revoke():
            await escrow.process.create_task(return_permit())
            await workload.officers[OWNERS[0]].revoke(SCOPE)

        workload.add_trigger(
            "write", RESULT_CHUNK_COUNT, lambda _: workload.start(return_and_revoke())
        )
        connection = ClientConnection(world, ANALYST, REQUESTER, analyst.status.run_id, 3.0)
        await connection.fetch_result(gateway)


RETURN_SCENARIOS = (
    read_after_ending_delivery,
    end_delivery_of_another_gateway,
    return_delivery_without_gateway,
)

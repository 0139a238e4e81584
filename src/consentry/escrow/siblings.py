"""Long calls between the nodes of one escrow."""

import asyncio
from typing import NoReturn

from consentry.consent.messages import Ping
from consentry.escrow.messages import EXECUTION_TIMEOUT_SECONDS
from consentry.model.identity import NodeId
from consentry.model.tasks import wait_for_first
from consentry.transport.interface import Request, ResponseT, Transport

_PING_INTERVAL_SECONDS = 1.0
_PING_TIMEOUT_SECONDS = 4.0


async def call_busy_node(
    transport: Transport, node: NodeId, request: Request[ResponseT]
) -> ResponseT:
    """Call a node that runs a large job. Raises `UnavailableError` only after seconds of silence.

    The job saturates the node's link, so a hedged call would take it for silent and repeat the job.
    """

    async def watch_node() -> NoReturn:
        while True:
            await asyncio.sleep(_PING_INTERVAL_SECONDS)
            await transport.call(node, Ping(), _PING_TIMEOUT_SECONDS)

    call = transport.call(node, request, EXECUTION_TIMEOUT_SECONDS)
    return await wait_for_first([call, watch_node()])

"""Failure detection between the nodes of one escrow while they run large jobs."""

import asyncio
from typing import NoReturn

from consentry.consent.messages import Ping
from consentry.model.identity import NodeId
from consentry.transport.interface import Transport

_PING_INTERVAL_SECONDS = 1.0
_PING_TIMEOUT_SECONDS = 4.0


async def watch_busy_node(transport: Transport, node: NodeId) -> NoReturn:
    """Raise `UnavailableError` once `node` has not answered for seconds.

    A large job saturates the node's link, so a hedged call could take it for silent much sooner.
    """
    while True:
        await asyncio.sleep(_PING_INTERVAL_SECONDS)
        await transport.call(node, Ping(), _PING_TIMEOUT_SECONDS)

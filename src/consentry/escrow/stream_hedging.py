"""Pulls one stream from any replica of a member, and moves on from one that delivers nothing."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn, TypeVar

from consentry.consent.resources import Resources
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.model.tasks import gather_or_cancel, wait_for_first
from consentry.transport.hedging import hedge, wait_until_unreachable

ResultT = TypeVar("ResultT")

# Giving up discards what the attempt has staged from the other members.
_TOTAL_STALL_SECONDS_MAX = 5.0
_SPOOL_SILENCE_SECONDS = 1.5


async def pull_from_replicas(
    resources: Resources,
    nodes: Sequence[NodeId],
    pull: Callable[[NodeId, asyncio.Event], Awaitable[ResultT]],
    offset: int = 0,
    *,
    is_spooled: bool = False,
) -> ResultT:
    """Call `pull` with the healthy one of `nodes` at `offset`, and with the next on each stall.

    `pull` passes its event to `Workspace.pull`. Each call is a request of its own, which the sender
    checks and logs. Raises `UnavailableError` once all of `nodes` have failed or stalled.

    With `is_spooled`, the first of `nodes` has the rows ready, and any other would have to scan a
    whole stripe. It is then always asked first, and a late ping does not count against it.
    """
    transport, member = resources.transport, nodes[0].member
    stalls = {node: asyncio.Event() for node in nodes}
    has_stalled = asyncio.Event()

    async def pull_from_node(node: NodeId) -> ResultT:
        stalls[node].clear()
        try:
            return await pull(node, stalls[node])
        finally:
            stalls[node].set()

    async def wait_until_stalled(node: NodeId) -> None:
        await stalls[node].wait()
        has_stalled.set()

    async def wait_for_total_stall() -> None:
        while True:
            await gather_or_cancel(event.wait() for event in stalls.values())
            await asyncio.sleep(_TOTAL_STALL_SECONDS_MAX)
            if all(event.is_set() for event in stalls.values()):
                return

    async def watch_member() -> NoReturn:
        await has_stalled.wait()
        await wait_for_first([wait_for_total_stall(), wait_until_unreachable(transport, nodes)])
        raise UnavailableError(f"no node of {member} delivers the stream")

    ranked = nodes if is_spooled else _rank_nodes(resources, nodes, offset)
    silence_seconds = is_spooled * _SPOOL_SILENCE_SECONDS
    pulling = hedge(transport, ranked, pull_from_node, wait_until_stalled, silence_seconds)
    return await wait_for_first([pulling, watch_member()])


def _rank_nodes(resources: Resources, nodes: Sequence[NodeId], offset: int) -> list[NodeId]:
    avoided = [
        node
        for node in nodes
        if resources.transport.is_suspected(node) or resources.engine.is_path_stalled(node)
    ]
    healthy = [node for node in nodes if node not in avoided]
    start = offset % max(len(healthy), 1)
    return healthy[start:] + healthy[:start] + avoided

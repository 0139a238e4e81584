"""Pulls one stream from any replica of a member, and moves on from one that delivers nothing."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn, TypeVar

from consentry.consent.resources.data import EngineResources
from consentry.escrow.fetch.range_lag import RangeLag
from consentry.escrow.fetch.stream_race import StreamRace
from consentry.escrow.waits import is_quota_error
from consentry.model.errors import OverloadedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.overload import LASTING_SILENCE_SECONDS
from consentry.runtime.stalls import StreamStatus
from consentry.runtime.tasks import Backoff, gather_or_cancel, wait_for_first
from consentry.transport.hedging import hedge, wait_until_unreachable

ResultT = TypeVar("ResultT")

# Giving up discards what the attempt has staged from the other members.
_TOTAL_STALL_SECONDS_MAX = 5.0
# If most replicas stall this early, the fault is probably on this node's own data path.
_EARLY_STALL_SECONDS = 3.5
_SPOOL_SILENCE_SECONDS = 1.5
_OVERLOAD_RETRY_COUNT_MAX = 400  # About five minutes. The attempt then returns its permits.

_logger = logging.getLogger(__name__)


class StreamStalledError(UnavailableError):
    """Neither rows nor heartbeats arrive."""


async def pull_from_replicas(
    resources: EngineResources,
    nodes: Sequence[NodeId],
    pull: Callable[[NodeId, asyncio.Event], Awaitable[ResultT]],
    offset: int = 0,
    *,
    is_spooled: bool = False,
    lag: RangeLag | None = None,
    stall_timeout_seconds: float = _TOTAL_STALL_SECONDS_MAX,
) -> ResultT:
    """Call `pull` with the healthy one of `nodes` at `offset`, and with the next on each stall.

    `pull` passes its event to `Workspace.pull`. Each call is a request of its own, which the sender
    checks and logs. Raises `UnavailableError` once all of `nodes` have failed or stalled, or most
    have stalled early. If they are overloaded, they are asked again.

    With `is_spooled`, the first of `nodes` has the rows ready, and any other would have to scan a
    whole part range. It is then always asked first, and a late ping does not count against it.
    With `lag`, the second node also starts if the first is degraded.
    Of several running pulls, `StreamRace` keeps the one that is ahead.
    """
    transport, member = resources.transport, nodes[0].member
    stalls = {node: StreamStatus() for node in nodes}
    race = StreamRace(pull, stalls, transport.is_suspected)
    has_stalled, has_majority_stalled = asyncio.Event(), asyncio.Event()
    running_nodes, loop = set[NodeId](), asyncio.get_running_loop()
    early_deadline = loop.time() + _EARLY_STALL_SECONDS

    async def pull_from_node(node: NodeId) -> ResultT:
        if node != ranked[0] and ranked[0] in running_nodes:
            _logger.info(
                "also pulling from %s, since %s %s", node, ranked[0], describe_delay(ranked[0])
            )
        running_nodes.add(node)
        try:
            result = await race.pull_stream(node)
        except BaseException:
            stalls[node].set()
            raise
        finally:
            running_nodes.discard(node)
        if lag is not None:
            lag.record_completion(stalls[node].staged_bytes)
        return result

    def describe_delay(node: NodeId) -> str:
        if stalls[node].is_set():
            return "stalls"
        if stalls[node].is_degraded:
            return "is degraded"
        return "is silent" if transport.is_silent(node) else "is impaired"

    async def wait_until_stalled(node: NodeId) -> None:
        if lag is not None and node == ranked[0]:
            await wait_for_first([stalls[node].wait(), lag.wait_until_degraded(node, stalls[node])])
            if not stalls[node].is_set():
                stalls[node].is_degraded = True
                has_stalled.set()  # Only starts `watch_member`, since this watch ends here
                return
        await stalls[node].wait()
        has_stalled.set()
        stalled_count = sum(stalls[item].is_set() for item in running_nodes)
        if 2 * stalled_count > len(nodes) and loop.time() < early_deadline:
            has_majority_stalled.set()

    async def wait_for_total_stall() -> None:
        while True:
            await gather_or_cancel(event.wait() for event in stalls.values())
            await asyncio.sleep(stall_timeout_seconds)
            if all(event.is_set() for event in stalls.values()):
                return

    async def watch_member() -> NoReturn:
        if len(nodes) == 1:  # `hedge` watches a node only if another can follow it.
            await wait_for_total_stall()
        else:
            await has_stalled.wait()
            silence = wait_until_unreachable(transport, nodes)
            await wait_for_first([wait_for_total_stall(), has_majority_stalled.wait(), silence])
        raise StreamStalledError(f"no node of {member} delivers the stream")

    ranked = nodes if is_spooled else _rank_nodes(resources, nodes, offset)
    silence_seconds = _SPOOL_SILENCE_SECONDS if is_spooled else LASTING_SILENCE_SECONDS
    backoff, retry_count = Backoff(resources.environment.random), _OVERLOAD_RETRY_COUNT_MAX
    while True:
        pulling = hedge(
            transport,
            ranked,
            pull_from_node,
            wait_until_stalled,
            silence_seconds,
            lambda node: stalls[node].is_receiving,  # A full link delays pongs more than rows.
        )
        try:
            return await wait_for_first([pulling, watch_member()])
        except OverloadedError as error:
            # The driver counts the attempts that release rows, and waits for a quota.
            has_rows = any(status.staged_bytes for status in stalls.values())
            if has_rows or is_quota_error(error) or not (retry_count := retry_count - 1):
                raise
        for event in (has_stalled, has_majority_stalled, *stalls.values()):
            event.clear()
        await backoff.sleep()


def _rank_nodes(resources: EngineResources, nodes: Sequence[NodeId], offset: int) -> list[NodeId]:
    avoided = [
        node
        for node in nodes
        if resources.transport.is_suspected(node) or resources.engine.is_path_stalled(node)
    ]
    healthy = [node for node in nodes if node not in avoided]
    start = offset % max(len(healthy), 1)
    return healthy[start:] + healthy[:start] + avoided

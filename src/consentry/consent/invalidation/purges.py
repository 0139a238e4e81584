"""Stops the execution attempts that read purged snapshots."""

import asyncio
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress

from consentry.consent.invalidation.invalidator import (
    REPORT_TIMEOUT_SECONDS,
    Invalidation,
    Invalidator,
)
from consentry.consent.resources.peers import PeerResources
from consentry.model.encoding import compute_digest
from consentry.protocol.issuing import get_purge_key
from consentry.runtime.tasks import wait_for_first
from consentry.wire.dependencies import Dependency

_PAGE_SIZE = 250  # A page occupies the event loop for a few milliseconds.
_POLL_SECONDS = 0.25
# For a peer that answers pings. Repeating the purge would only add to its load.
SLOW_PEER_TIMEOUT_SECONDS = 120.0


async def wait_for_silent_peer(
    resources: PeerResources, list_peers: Callable[[], Iterable[str]]
) -> None:
    """Return once a node or member in `list_peers()` is silent, or at the timeout for slow ones."""
    transport, roster = resources.transport, resources.environment.roster

    def is_silent(peer: str) -> bool:
        if (member := peer.partition("/")[0]) not in roster:
            return True
        nodes = [node for node in roster.get_member(member).node_ids if peer in (member, str(node))]
        # A member cannot serve the request without a majority, even if some nodes answer pings.
        has_majority = sum(not transport.is_silent(node) for node in nodes) > len(nodes) // 2
        return not has_majority or transport.are_unreachable(nodes)

    with suppress(TimeoutError):
        async with asyncio.timeout(SLOW_PEER_TIMEOUT_SECONDS):
            await asyncio.sleep(REPORT_TIMEOUT_SECONDS)
            while not any(map(is_silent, list_peers())):
                await asyncio.sleep(_POLL_SECONDS)


class Purges:
    def __init__(self, resources: PeerResources, invalidator: Invalidator) -> None:
        self._resources = resources
        self._invalidator = invalidator

    async def select_unpurged(self, snapshot_ids: Sequence[str]) -> list[str]:
        """Return those of `snapshot_ids` whose purge the local replica has not recorded."""
        get_local, selected_ids = self._resources.ledger.get_local, []
        for offset in range(0, len(snapshot_ids), _PAGE_SIZE):
            page = snapshot_ids[offset : offset + _PAGE_SIZE]
            selected_ids += [item for item in page if get_local(get_purge_key(item)) is None]
            await asyncio.sleep(0)
        return selected_ids

    async def stop_executions(self, snapshot_ids: Sequence[str]) -> tuple[str, ...]:
        """Return whose answers are missing. Without any, no row of `snapshot_ids` can leave."""
        resources, key = self._resources, f"purge_acknowledged/{compute_digest(snapshot_ids)}"
        if resources.ledger.get_local(key) is not None:
            return ()
        invalidation = self._invalidator.invalidate_dependency(
            Invalidation(
                "a purge",
                [Dependency("snapshot", item) for item in snapshot_ids],
                [resources.create_record(get_purge_key(item), None) for item in snapshot_ids],
                lambda: [resources.create_record(key, None)],
            )
        )

        def list_peers() -> tuple[str, ...]:
            return self._invalidator.describe_wait(invalidation)[0] or (resources.member,)

        silence = wait_for_silent_peer(resources, list_peers)
        await wait_for_first([asyncio.shield(invalidation.task), silence])
        if not invalidation.task.done():
            return list_peers()
        invalidation.task.result()
        return ()

"""The gateway's copies of the members' catalogs.

An outdated copy causes neither a release nor a wrong result: each owner checks a contract against
its own tables. See journal/catalog-freshness.md.
"""

import asyncio
import math
from collections.abc import Iterable, Sequence

from consentry.consent.messages import CATALOG_LIFETIME_SECONDS, GetCatalog, InvalidateCatalog
from consentry.consent.resources.peers import PeerResources
from consentry.model.errors import UnavailableError
from consentry.runs.routing import Router
from consentry.runtime.tasks import wait_for_first
from consentry.transport.hedging import wait_until_unreachable
from consentry.wire.storage import Catalog, PublishedTable

_STALE_CATALOG_DELAY_SECONDS = 1.0
_LISTING_TIMEOUT_SECONDS = 5.0


class Catalogs:
    def __init__(self, resources: PeerResources, router: Router) -> None:
        self._resources = resources
        self._router = router
        self._catalogs: dict[str, Catalog] = {}
        self._invalidated_tables: dict[str, Sequence[PublishedTable]] = {}
        # The latest request for each catalog that is not invalidated, and its start time
        self._requests: dict[str, tuple[asyncio.Task[Catalog], float]] = {}

    def start(self) -> None:
        self._resources.transport.register(
            InvalidateCatalog, lambda peer, request: self._invalidate_catalog(peer.member)
        )

    def _invalidate_catalog(self, member: str) -> None:
        self._requests.pop(member, None)
        if (catalog := self._catalogs.pop(member, None)) is not None:
            self._invalidated_tables[member] = catalog.tables

    def get_invalidated_tables(self, member: str) -> Sequence[PublishedTable]:
        """Return the tables in the last invalidated catalog of `member`, with stale columns."""
        return self._invalidated_tables.get(member, ())

    def prefetch_catalogs(self, members: Iterable[str]) -> None:
        """Start the requests that `get_catalogs` would wait for."""
        for member in members:
            self._start_request(member)

    def has_catalog(self, member: str) -> bool:
        return member in self._catalogs

    async def get_first_catalogs(self, members: Sequence[str]) -> dict[str, Catalog]:
        """Return the known catalogs, which may be stale. If there is none, wait for one reply."""
        requests = {member: self._start_request(member) for member in members}
        if not any(map(self.has_catalog, members)):
            await asyncio.wait(requests.values(), return_when=asyncio.FIRST_COMPLETED)
        return self._get_known_catalogs(requests)

    async def get_catalogs(self, members: Iterable[str]) -> dict[str, Catalog]:
        """Return the current catalogs, or the last known one of a member that does not answer.

        Omits a member that does not answer and whose catalog is unknown or invalidated.
        """
        requests = {member: self._start_request(member) for member in members}
        if pending := [task for task in requests.values() if not task.done()]:
            await asyncio.wait(pending, timeout=_STALE_CATALOG_DELAY_SECONDS)
        if unknown := [task for member, task in requests.items() if member not in self._catalogs]:
            await asyncio.wait(unknown)
        return self._get_known_catalogs(requests)

    async def require_catalog(self, member: str) -> None:
        """Raise `UnavailableError` if no table of `member` is known, and it is unreachable.

        The request takes longer to time out than many clients wait, and they would not learn why.
        """
        if self.has_catalog(member) or self.get_invalidated_tables(member):
            return
        nodes = self._resources.environment.roster.get_member(member).node_ids
        request = self._start_request(member)
        await wait_for_first(
            [asyncio.wait([request]), wait_until_unreachable(self._resources.transport, nodes)]
        )
        if not request.done():
            raise UnavailableError(f"the catalog of {member} is not available: it does not answer")

    async def confirm_catalogs(
        self, members: Sequence[str], oldest_time: float
    ) -> dict[str, Catalog]:
        """Like `get_catalogs`, but wait for requests that started at `oldest_time` or later.

        An invalidation is lost if its sender has restarted, or cannot reach this node.
        """
        requests = {member: self._start_request(member, oldest_time) for member in members}
        await asyncio.wait(requests.values())
        return self._get_known_catalogs(requests)

    async def fetch_catalogs(self, members: Iterable[str]) -> list[Catalog]:
        """Return the catalogs of the members that answer a new request, and no stored copy."""
        now = asyncio.get_running_loop().time()
        requests = [self._start_request(member, now) for member in dict.fromkeys(members)]
        await asyncio.wait(requests, timeout=_LISTING_TIMEOUT_SECONDS)
        return [task.result() for task in requests if _has_reply(task)]

    def _get_known_catalogs(self, requests: dict[str, asyncio.Task[Catalog]]) -> dict[str, Catalog]:
        # A reply that was invalidated meanwhile is still recent enough for those that awaited it.
        replies = {member: task.result() for member, task in requests.items() if _has_reply(task)}
        known = self._catalogs | replies
        return {member: known[member] for member in requests if member in known}

    def _start_request(self, member: str, oldest_time: float = -math.inf) -> asyncio.Task[Catalog]:
        now = asyncio.get_running_loop().time()
        if member in self._requests:
            task, started_at = self._requests[member]
            has_failed = task.done() and not _has_reply(task)
            if not has_failed and started_at >= max(oldest_time, now - CATALOG_LIFETIME_SECONDS):
                return task
        task = self._resources.tasks.start(self._request_catalog(member))
        self._requests[member] = task, now
        return task

    async def _request_catalog(self, member: str) -> Catalog:
        catalog = await self._router.call_approver(member, GetCatalog())
        latest = self._requests.get(member)
        # The reply to a request that was invalidated or superseded may predate a change.
        if latest is not None and latest[0] is asyncio.current_task():
            self._catalogs[member] = catalog
        return catalog


def _has_reply(task: asyncio.Task[Catalog]) -> bool:
    return task.done() and not task.cancelled() and task.exception() is None

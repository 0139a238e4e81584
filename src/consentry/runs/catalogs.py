"""The gateway's copies of the members' catalogs.

A stale copy cannot cause a release: each approver checks a contract against its own current state.
"""

import asyncio
from collections.abc import Iterable, Sequence

from consentry.consent.messages import CATALOG_LIFETIME_SECONDS, GetCatalog, InvalidateCatalog
from consentry.consent.resources import Resources
from consentry.model.storage import Catalog
from consentry.runs.routing import Router

_STALE_CATALOG_DELAY_SECONDS = 1.0


class Catalogs:
    def __init__(self, resources: Resources, router: Router) -> None:
        self._resources = resources
        self._router = router
        self._catalogs: dict[str, Catalog] = {}
        # The latest request for each catalog that is not invalidated, and its start time
        self._requests: dict[str, tuple[asyncio.Task[None], float]] = {}

    def start(self) -> None:
        self._resources.transport.register(
            InvalidateCatalog, lambda peer, request: self.invalidate_catalogs([peer.member])
        )

    def invalidate_catalogs(self, members: Iterable[str]) -> None:
        for member in members:
            self._requests.pop(member, None)

    def prefetch_catalogs(self, members: Iterable[str]) -> None:
        """Start the requests that `get_catalogs` would wait for."""
        for member in members:
            self._start_request(member)

    def has_catalog(self, member: str) -> bool:
        return member in self._catalogs

    async def get_first_catalogs(self, members: Sequence[str]) -> dict[str, Catalog]:
        """Return the known catalogs, which may be stale. If there is none, wait for one reply."""
        if not any(map(self.has_catalog, members)):
            requests = map(self._start_request, members)
            await asyncio.wait(list(requests), return_when=asyncio.FIRST_COMPLETED)
        return self._get_known_catalogs(members)

    async def get_catalogs(self, members: Iterable[str]) -> dict[str, Catalog]:
        """Return the current catalogs, or the last known one of a member that does not answer.

        Omits a member that does not answer and whose catalog is unknown.
        """
        requests = {member: self._start_request(member) for member in members}
        if pending := [task for task in requests.values() if not task.done()]:
            await asyncio.wait(pending, timeout=_STALE_CATALOG_DELAY_SECONDS)
        if unknown := [task for member, task in requests.items() if member not in self._catalogs]:
            await asyncio.wait(unknown)
        return self._get_known_catalogs(requests)

    def _get_known_catalogs(self, members: Iterable[str]) -> dict[str, Catalog]:
        return {member: self._catalogs[member] for member in members if member in self._catalogs}

    def _start_request(self, member: str) -> asyncio.Task[None]:
        now = asyncio.get_running_loop().time()
        if member in self._requests:
            task, started_at = self._requests[member]
            has_failed = task.done() and (task.cancelled() or task.exception() is not None)
            if not has_failed and now - started_at < CATALOG_LIFETIME_SECONDS:
                return task
        task = self._resources.tasks.start(self._request_catalog(member))
        self._requests[member] = task, now
        return task

    async def _request_catalog(self, member: str) -> None:
        catalog = await self._router.call_approver(member, GetCatalog())
        latest = self._requests.get(member)
        # A reply to an earlier request must not replace that of a later one.
        if latest is None or latest[0] is asyncio.current_task() or member not in self._catalogs:
            self._catalogs[member] = catalog

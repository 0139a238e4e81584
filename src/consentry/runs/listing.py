"""Finds a user's own runs, and those that name the user as a recipient at every member."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Annotated

from msgspec import Meta, Struct
from msgspec.structs import replace

from consentry.consent.resources.peers import PeerResources
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.errors import UnavailableError
from consentry.runs.coordination import Coordinator, RunReport, hide_parameters
from consentry.runs.recipient_index import RECIPIENT_TOPIC, RUN_TOPIC, complete_index, get_index_key
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.interface import ConcurrencyLimit, Peer, Request
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.runs import RunRecord, get_requester, get_run_key

_TIMEOUT_SECONDS = 3.0
_FALLBACK_DELAY_SECONDS = 1.0
SCAN_RECORD_COUNT = 1000  # Per index and request to a member
SEARCH_SECONDS = 2.0  # A listing starts no further scan after this time, and returns a cursor.
_PAGE_SIZE = 250

Cursor = tuple[float, str]  # The submission time and the id of a run


class ListReceivedRuns(Request[list[RunReport]], frozen=True):
    """Gateway to requester: the runs before `cursor` that name `user` of the caller's member."""

    tag = "ListReceivedRuns"
    user: str
    cursor: Cursor | None
    limit: Annotated[int, Meta(ge=1, le=PAGE_SIZE_MAX)]
    search: str = ""

    def get_concurrency_limit(self) -> ConcurrencyLimit:
        return ConcurrencyLimit("searches of runs" if self.search else "listings of runs", 8)


class RunPage(Struct, frozen=True):
    reports: list[RunReport]  # Newest first
    cursor: Cursor | None = None  # If set, the runs before it have not been searched.


class ScanReceivedRuns(Request[RunPage], frozen=True):
    """Like `ListReceivedRuns`, but it reads about `SCAN_RECORD_COUNT` runs of each index."""

    tag = "ScanReceivedRuns"
    query: ListReceivedRuns

    def get_concurrency_limit(self) -> ConcurrencyLimit:
        return self.query.get_concurrency_limit()


# Returns the first page of a query, or None if its member does not answer
_Scan = Callable[[ListReceivedRuns], Awaitable[RunPage | None]]


def matches_search(run: RunRecord, search: str) -> bool:
    text = "\n".join((run.title, run.case_reference, run.run_id, run.public_contract_id))
    return search.strip().casefold() in text.casefold()


def merge_pages(pages: Sequence[RunPage], limit: int) -> RunPage:
    """Return the newest `limit` runs of the period that each of `pages` has searched."""
    cursor = max((page.cursor for page in pages if page.cursor), default=None)
    reports = {
        (item.status.submitted_at, item.status.run_id): item
        for page in pages
        for item in page.reports
    }
    positions = sorted((item for item in reports if not cursor or item >= cursor), reverse=True)
    if len(positions) >= limit:
        cursor = positions[limit - 1]
    return RunPage([reports[position] for position in positions[:limit]], cursor)


async def _repeat_scan(scan: _Scan, query: ListReceivedRuns, seconds: float) -> RunPage | None:
    """Follow the cursors of `scan` for `seconds`. Return None if its first call does."""
    get_time = asyncio.get_running_loop().time
    deadline, page = get_time() + seconds, await scan(query)
    while page and page.cursor and len(page.reports) < query.limit and get_time() < deadline:
        remainder = replace(query, cursor=page.cursor, limit=query.limit - len(page.reports))
        if (next_page := await scan(remainder)) is None:
            break
        page = RunPage(page.reports + next_page.reports, next_page.cursor)
    return page


class RunListing:
    def __init__(self, resources: PeerResources, coordinator: Coordinator) -> None:
        self._resources = resources
        self._coordinator = coordinator
        self._completion: asyncio.Task[None] | None = None

    def start(self) -> None:
        self._resources.transport.register(ListReceivedRuns, self._handle_listing)
        self._resources.transport.register(ScanReceivedRuns, self._handle_scan)

    async def list_reports(
        self, query: ListReceivedRuns, *, includes_all_users: bool, includes_received: bool
    ) -> tuple[RunPage, list[str]]:
        """Return a page of the runs of `query.user`, and the members that did not answer."""
        resources = self._resources
        scans: list[_Scan] = [
            partial(self._scan_submitted_runs, None if includes_all_users else query.user)
        ]
        others: list[str] = []
        if includes_received:
            others += (m.name for m in resources.environment.roster if m.name != resources.member)
            scans.append(partial(self._scan_received_runs, resources.member))
        scans = [*(partial(self._fetch_page, member) for member in others), *scans]
        pages = await gather_or_cancel(_repeat_scan(item, query, SEARCH_SECONDS) for item in scans)
        unavailable = [member for member, page in zip(others, pages, strict=False) if page is None]
        return merge_pages([page for page in pages if page is not None], query.limit), unavailable

    async def _fetch_page(self, member: str, query: ListReceivedRuns) -> RunPage | None:
        poll_members, get_time = self._resources.poll_members, asyncio.get_running_loop().time
        deadline = get_time() + _TIMEOUT_SECONDS
        request = ScanReceivedRuns(query)
        scan = self._resources.tasks.start(poll_members({member: request}, _TIMEOUT_SECONDS))
        # At version 6, the scan fails only once every node has answered, and one may be paused.
        await asyncio.wait([scan], timeout=_FALLBACK_DELAY_SECONDS)
        page = scan.result().get(member) if scan.done() else None
        if page is None and (seconds := deadline - get_time()) > 0:
            reports = (await poll_members({member: query}, seconds)).get(member)
            page = None if reports is None else RunPage(reports)
        page = page or (await scan).get(member)
        if page is None or (page.cursor and query.cursor and page.cursor >= query.cursor):
            return None
        reports = [item for item in page.reports if get_requester(item.status.run_id) == member]
        return RunPage(reports, page.cursor)

    async def _handle_scan(self, peer: Peer, request: ScanReceivedRuns) -> RunPage:
        page = await self._scan_received_runs(peer.member, request.query)
        return RunPage(list(map(hide_parameters, page.reports)), page.cursor)

    async def _handle_listing(self, peer: Peer, request: ListReceivedRuns) -> list[RunReport]:
        """A caller at version 6 takes a short reply for the end of the list."""
        scan = partial(self._scan_received_runs, peer.member)
        page = await _repeat_scan(scan, request, _TIMEOUT_SECONDS)
        if page is None or (page.cursor and len(page.reports) < request.limit):
            raise UnavailableError(f"the search has not ended within {_TIMEOUT_SECONDS} s")
        return list(map(hide_parameters, page.reports))

    async def _scan_submitted_runs(self, user: str | None, query: ListReceivedRuns) -> RunPage:
        async def load_run(record: Record) -> RunRecord:
            return decode(record.value, RunRecord)

        return await self._scan_index(RUN_TOPIC, user, get_run_key, load_run, None, query)

    async def _scan_received_runs(self, member: str, query: ListReceivedRuns) -> RunPage:
        if self._completion is None or self._completion.done():
            self._completion = self._resources.tasks.start(complete_index(self._resources))
        await asyncio.shield(self._completion)  # A long history outlasts the caller's timeout.

        async def load_run(record: Record) -> RunRecord:
            run_id = record.key.removeprefix(get_index_key("")).split()[0]
            return await self._coordinator.get_run(run_id)

        recipient = f"{member}/{query.user}"
        pages = await gather_or_cancel(
            self._scan_index(RECIPIENT_TOPIC, subject, get_index_key, load_run, recipient, query)
            for subject in (member, recipient)
        )
        return merge_pages(pages, query.limit)

    async def _scan_index(
        self,
        topic: str,
        subject: str | None,
        get_key: Callable[[str], str],
        load_run: Callable[[Record], Awaitable[RunRecord]],
        recipient: str | None,
        query: ListReceivedRuns,
    ) -> RunPage:
        """Return the matches among the next `SCAN_RECORD_COUNT` runs that `recipient` may see."""
        coordinator, cursor, record_count = self._coordinator, query.cursor, 0
        reports: list[RunReport] = []
        while True:
            page_size = _PAGE_SIZE if query.search or record_count else min(query.limit, _PAGE_SIZE)
            records = await self._resources.ledger.list_records(
                topic,
                subject=subject,
                cursor=cursor and (cursor[0], get_key(cursor[1])),
                limit=page_size,
                is_descending=True,
            )
            runs = [await load_run(record) for record in records]
            # F6: the search's duration must not depend on whether a hidden run matches.
            visible = await coordinator.select_visible_runs(runs, recipient) if recipient else runs
            matches = [run for run in visible if matches_search(run, query.search)]
            reports += await gather_or_cancel(
                coordinator.get_report(run.run_id, query.user, 0.0)
                for run in matches[: query.limit - len(reports)]
            )
            if len(records) < page_size or len(reports) == query.limit:
                return merge_pages([RunPage(reports)], query.limit)
            # The cursor discloses its run, so the scan continues until a page has a visible one.
            if (record_count := record_count + len(records)) >= SCAN_RECORD_COUNT and visible:
                cursor = visible[-1].submitted_at, visible[-1].run_id
                return merge_pages([RunPage(reports, cursor)], query.limit)
            cursor = runs[-1].submitted_at, runs[-1].run_id
            await asyncio.sleep(0)  # Local reads do not yield to the event loop

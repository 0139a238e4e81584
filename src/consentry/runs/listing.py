"""Finds the runs that name a user as a recipient, at every member."""

import asyncio
from collections.abc import Sequence
from typing import Annotated

from msgspec import Meta

from consentry.consent.resources.peers import PeerResources
from consentry.runs.coordination import Coordinator, RunReport, hide_parameters
from consentry.runs.recipient_index import RECIPIENT_TOPIC, complete_index, get_index_key
from consentry.runtime.tasks import gather_or_cancel
from consentry.transport.interface import ConcurrencyLimit, Peer, Request
from consentry.wire.api import PAGE_SIZE_MAX
from consentry.wire.runs import RunRecord, get_requester

_TIMEOUT_SECONDS = 3.0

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


def matches_search(run: RunRecord, search: str) -> bool:
    text = "\n".join((run.title, run.case_reference, run.run_id, run.public_contract_id))
    return search.strip().casefold() in text.casefold()


def select_newest(reports: Sequence[RunReport], limit: int) -> list[RunReport]:
    unique = {(item.status.submitted_at, item.status.run_id): item for item in reports}
    return [unique[position] for position in sorted(unique, reverse=True)[:limit]]


class ReceivedRuns:
    def __init__(self, resources: PeerResources, coordinator: Coordinator) -> None:
        self._resources = resources
        self._coordinator = coordinator
        self._completion: asyncio.Task[None] | None = None

    def start(self) -> None:
        self._resources.transport.register(ListReceivedRuns, self._handle_request)

    async def list_reports(self, request: ListReceivedRuns) -> tuple[list[RunReport], list[str]]:
        """Return up to `request.limit` runs of each member, and the members that did not answer."""
        resources = self._resources
        others = [
            item.name for item in resources.environment.roster if item.name != resources.member
        ]
        replies = await resources.poll_members(dict.fromkeys(others, request), _TIMEOUT_SECONDS)
        replies[resources.member] = await self._list_own_reports(resources.member, request)
        reports = [
            item
            for member, reply in replies.items()
            for item in reply
            if get_requester(item.status.run_id) == member
        ]
        return reports, [member for member in others if member not in replies]

    async def _handle_request(self, peer: Peer, request: ListReceivedRuns) -> list[RunReport]:
        return list(map(hide_parameters, await self._list_own_reports(peer.member, request)))

    async def _list_own_reports(self, member: str, request: ListReceivedRuns) -> list[RunReport]:
        if self._completion is None or self._completion.done():
            self._completion = self._resources.tasks.start(complete_index(self._resources))
        await asyncio.shield(self._completion)  # A long history outlasts the caller's timeout.
        recipient = f"{member}/{request.user}"
        lists = await gather_or_cancel(
            self._search_index(subject, recipient, request) for subject in (member, recipient)
        )
        return select_newest([item for reports in lists for item in reports], request.limit)

    async def _search_index(
        self, subject: str, recipient: str, request: ListReceivedRuns
    ) -> list[RunReport]:
        cursor = request.cursor and (request.cursor[0], get_index_key(request.cursor[1]))
        reports: list[RunReport] = []
        while len(reports) < request.limit:
            records = await self._resources.ledger.list_records(
                RECIPIENT_TOPIC,
                subject=subject,
                cursor=cursor,
                limit=request.limit,
                is_descending=True,
            )
            run_ids = [item.key.removeprefix(get_index_key("")).split()[0] for item in records]
            runs = await gather_or_cancel(map(self._coordinator.get_run, run_ids))
            page = await gather_or_cancel(
                self._coordinator.get_report(run.run_id, request.user, 0.0)
                for run in runs
                if matches_search(run, request.search)
            )
            reports += [item for item in page if self._coordinator.is_visible(item, recipient)]
            if len(records) < request.limit:
                break
            cursor = records[-1].time, records[-1].key
        return reports

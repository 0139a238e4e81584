"""Finds the runs that name a user as a recipient, at every member."""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from typing import Annotated

from msgspec import Meta

from consentry.consent.resources import Resources
from consentry.consent.validity import find_local_decision
from consentry.ledger.interface import Record
from consentry.model.api import PAGE_SIZE_MAX
from consentry.model.contract import is_recipient
from consentry.model.errors import ConsentryError
from consentry.model.runs import RunRecord, get_requester, get_run_key
from consentry.model.tasks import gather_or_cancel
from consentry.runs.coordination import Coordinator, RunReport
from consentry.transport.hedging import call_member
from consentry.transport.interface import Peer, Request

_RECIPIENT_TOPIC = "recipient"
_TIMEOUT_SECONDS = 3.0

Cursor = tuple[float, str]  # The submission time and the id of a run


class ListReceivedRuns(Request[list[RunReport]], frozen=True):
    """Gateway to requester: the runs before `cursor` that name `user` of the caller's member."""

    user: str
    cursor: Cursor | None
    limit: Annotated[int, Meta(ge=1, le=PAGE_SIZE_MAX)]


def create_recipient_records(run: RunRecord) -> list[Record]:
    """Return the index entries of `run`. Its requester already finds it under the run's topic."""
    requester = f"{get_requester(run.run_id)}/{run.user}"
    return [
        Record(
            f"{_get_index_key(run.run_id)} {name}",
            b"",
            run.submitted_at,
            topic=_RECIPIENT_TOPIC,
            subject=name,
        )
        for name in run.recipients
        if name != requester
    ]


def select_newest(reports: Sequence[RunReport], limit: int) -> list[RunReport]:
    unique = {(item.status.submitted_at, item.status.run_id): item for item in reports}
    return [unique[position] for position in sorted(unique, reverse=True)[:limit]]


def _get_index_key(run_id: str) -> str:
    return f"{_RECIPIENT_TOPIC}/{get_run_key(run_id)}"


class ReceivedRuns:
    def __init__(self, resources: Resources, coordinator: Coordinator) -> None:
        self._resources = resources
        self._coordinator = coordinator

    def start(self) -> None:
        self._resources.transport.register(ListReceivedRuns, self._handle_request)

    async def list_reports(self, user: str, cursor: Cursor | None, limit: int) -> list[RunReport]:
        """Return up to `limit` runs of each member, except those members that do not answer."""
        resources, request = self._resources, ListReceivedRuns(user, cursor, limit)

        async def ask_member(member: str) -> list[RunReport]:
            if member == resources.member:
                return await self._list_own_reports(member, request)
            with suppress(ConsentryError, TimeoutError):
                async with asyncio.timeout(_TIMEOUT_SECONDS):
                    reports = await call_member(resources.transport, member, request)
                    return [item for item in reports if get_requester(item.status.run_id) == member]
            return []

        members = [member.name for member in resources.environment.roster]
        return [
            item for reply in await gather_or_cancel(map(ask_member, members)) for item in reply
        ]

    async def _handle_request(self, peer: Peer, request: ListReceivedRuns) -> list[RunReport]:
        return await self._list_own_reports(peer.member, request)

    async def _list_own_reports(self, member: str, request: ListReceivedRuns) -> list[RunReport]:
        recipient = f"{member}/{request.user}"
        lists = await gather_or_cancel(
            self._search_index(subject, recipient, request) for subject in (member, recipient)
        )
        return select_newest([item for reports in lists for item in reports], request.limit)

    async def _search_index(
        self, subject: str, recipient: str, request: ListReceivedRuns
    ) -> list[RunReport]:
        cursor = request.cursor and (request.cursor[0], _get_index_key(request.cursor[1]))
        reports: list[RunReport] = []
        while len(reports) < request.limit:
            records = await self._resources.ledger.list_records(
                _RECIPIENT_TOPIC,
                subject=subject,
                cursor=cursor,
                limit=request.limit,
                is_descending=True,
            )
            run_ids = [item.key.removeprefix(_get_index_key("")).split()[0] for item in records]
            page = await gather_or_cancel(
                self._coordinator.get_report(run_id, request.user, 0.0) for run_id in run_ids
            )
            reports += [item for item in page if self._is_visible(item, recipient)]
            if len(records) < request.limit:
                break
            cursor = records[-1].time, records[-1].key
        return reports

    def _is_visible(self, report: RunReport, recipient: str) -> bool:
        """A title can name a suspect, so it leaves only after the requester's member approves."""
        resources = self._resources
        decision = find_local_decision(resources.ledger, report.status.contract_id)
        has_approved = any(event.name == "approved" for event in report.status.events)
        return (
            is_recipient(recipient, (resources.member,))
            or has_approved
            or (decision is not None and decision.is_approved)  # A cancellation keeps no events
        )

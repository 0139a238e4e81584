"""Client methods for auditors."""

import asyncio
from collections.abc import AsyncGenerator, Sequence
from datetime import UTC, date, datetime
from pathlib import Path

import aiohttp

from consentry.client.endpoint import Endpoint
from consentry.client.files import replace_file
from consentry.client.session import ClientBase
from consentry.client.worker_threads import run_in_thread
from consentry.wire.api import Page
from consentry.wire.operations import Usage, UsageField
from consentry.wire.views import AuditRecord


def _get_unix_time(value: float | date | None) -> float | None:
    if not isinstance(value, date):
        return value
    time = datetime.fromisoformat(value.isoformat())
    return time.replace(tzinfo=time.tzinfo or UTC).timestamp()


class AuditMethods(ClientBase):
    def iter_audit_records(
        self,
        *,
        contract_id: str | None = None,
        kind: str | None = None,
        table: str | None = None,
        destination: str | None = None,
        since: float | None = None,
        until: float | None = None,
        is_descending: bool = False,
        limit: int | None = None,
    ) -> AsyncGenerator[AuditRecord]:
        """Yield the matching records, oldest first. `since` and `until` are Unix seconds."""
        query = {
            "contract_id": contract_id,
            "kind": kind,
            "table": table,
            "destination": destination,
            "since": since,
            "until": until,
            "order": "desc" if is_descending else "asc",
        }
        return self._session.iter_pages("/v1/audit", AuditRecord, query=query, limit=limit)

    async def get_usage(
        self,
        *,
        since: float | date | None = None,
        until: float | date | None = None,
        group_by: Sequence[UsageField] = ("requester", "purpose"),
    ) -> list[Usage]:
        """Sum decisions, releases and deliveries. A time without a zone is UTC."""
        query: dict[str, str | float | None] = {
            "since": _get_unix_time(since),
            "until": _get_unix_time(until),
            "group_by": group_by if isinstance(group_by, str) else ",".join(group_by),
        }
        totals: dict[tuple[str, ...], Usage] = {}
        while True:
            page = await self._session.request("GET", "/v1/audit/usage", Page[Usage], query=query)
            for item in page.items:
                totals.setdefault(tuple(item.group.values()), Usage(item.group)).add_usage(item)
            if page.next_cursor is None:
                return [totals[values] for values in sorted(totals)]
            query["cursor"] = page.next_cursor

    async def export_audit(
        self, path: str | Path, *, since: float | None = None, until: float | None = None
    ) -> None:
        """Write the signed export to `path`, which is replaced only by a complete export."""
        query = {"since": since, "until": until}

        async def open_export(endpoint: Endpoint) -> tuple[Endpoint, aiohttp.ClientResponse]:
            return endpoint, await endpoint.open_response("GET", "/v1/audit/export", query=query)

        with replace_file(Path(path)) as partial_path:
            endpoint, response = await self._session.run(open_export)
            async with response:
                with partial_path.open("wb") as file:
                    while chunk := await self._read_export_chunk(endpoint, response):
                        await run_in_thread(file.write, chunk)

    async def _read_export_chunk(
        self, endpoint: Endpoint, response: aiohttp.ClientResponse
    ) -> bytes:
        with endpoint.translate_errors():
            return await asyncio.wait_for(response.content.readany(), self._session.timeout_seconds)

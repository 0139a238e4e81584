"""Client methods for auditors."""

import asyncio
from collections.abc import AsyncGenerator
from pathlib import Path

import aiohttp

from consentry.client.endpoint import Endpoint
from consentry.client.files import replace_file
from consentry.client.session import ClientBase
from consentry.client.worker_threads import run_in_thread
from consentry.wire.views import AuditRecord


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

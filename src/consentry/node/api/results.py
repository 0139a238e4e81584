"""Routes that deliver results."""

import asyncio
import time
from collections.abc import Callable
from contextlib import AsyncExitStack
from functools import partial
from typing import Annotated

import msgspec
from aiohttp import HttpVersion11, web

from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    InvalidRequestError,
    UnavailableError,
)
from consentry.model.identity import User
from consentry.node.api.authenticator import get_bearer_token
from consentry.node.api.connection import ClientConnection
from consentry.node.api.routing import Call, Router
from consentry.node.authentication import TOKEN_PREFIX
from consentry.runs.fetch import Fetch
from consentry.wire.api import (
    ARROW_STREAM_MEDIA_TYPE,
    FETCH_ID_HEADER,
    LEASE_ID_HEADER,
    LEASE_SECONDS_HEADER,
    LeaseGrant,
    WaitSeconds,
)

router = Router()

_PROXY_HEADERS = ("Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Proto", "X-Real-IP")
_RESULT_HEADERS = {
    "Content-Type": ARROW_STREAM_MEDIA_TYPE,
    "Cache-Control": "no-store",
    "X-Accel-Buffering": "no",  # Otherwise nginx writes the result to a temporary file.
}

FetchId = Annotated[str, msgspec.Meta(pattern="^[0-9a-f]{32}$", max_length=32)]
Offset = Annotated[int, msgspec.Meta(ge=0, lt=1 << 53)]
LeaseId = Annotated[str, msgspec.Meta(pattern="^[0-9]-[0-9a-f]{32}$", max_length=34)]


@router.route("GET", "/v1/runs/{run_id}/result", response_media_type=ARROW_STREAM_MEDIA_TYPE)
async def fetch_result(
    call: Call,
    run_id: str,
    wait_seconds: WaitSeconds = 0,
    fetch_id: FetchId | None = None,
    lease: bool = False,
    offset: Offset = 0,
) -> web.StreamResponse:
    """Stream a run's result in Arrow's IPC format, after waiting up to `wait_seconds` for it.

    Every request obtains fresh permits from all approvers. If the delivery fails or is revoked
    midway, the connection is reset before the last HTTP chunk. `fetch_id` is a random value, new
    for each request, that names it in a receipt. With `lease`, the headers `Consentry-Lease-Id` and
    `Consentry-Lease-Seconds` grant a lease, outside of which the client must accept no byte. A
    request that shows a proxy is refused, unless it comes from one of the node's `trusted_proxies`.
    `offset` omits that many bytes, to resume a download.
    """
    received_at = asyncio.get_running_loop().time()
    if call.request.version < HttpVersion11:
        raise InvalidRequestError(
            "results need HTTP/1.1, whose chunks reveal a truncated response; "
            "in nginx, set `proxy_http_version 1.1`"
        )
    connection = call.request.protocol
    assert isinstance(connection, ClientConnection)
    fetch_id = fetch_id or call.context.environment.create_id()
    headers = {**_RESULT_HEADERS, FETCH_ID_HEADER: fetch_id}
    async with AsyncExitStack() as stack:
        fetch, started_at, record_chunk = await _open_fetch(
            call, stack, connection, run_id, fetch_id, wait_seconds, offset
        )
        connection.add_fetch(fetch)
        try:
            await call.outcome.check_token()  # Obtaining the permits may have taken any time.
            chunk = await fetch.read_chunk()
            record_chunk(len(chunk), fetch.has_relayed_all)
            if lease:
                grant = call.context.services.leases.create_lease(fetch, received_at)
                headers[LEASE_ID_HEADER] = grant.lease_id
                headers[LEASE_SECONDS_HEADER] = str(grant.lease_seconds)
        except BaseException:
            fetch.close()
            raise
        response = web.StreamResponse(headers=headers)
        fetch.abort_if_unauthorized(partial(_check_api_token, call))
        try:
            await response.prepare(call.request)
            while chunk:
                await response.write(chunk)  # Waits while the client's connection is backed up
                call.metrics.record_result_bytes(len(chunk))
                await _check_api_token(call)
                chunk = await fetch.read_chunk()
                record_chunk(len(chunk), fetch.has_relayed_all)
            await response.write_eof()
            call.metrics.record_delivery(time.monotonic() - started_at)
            connection.close_when_received(fetch)
        except BaseException as error:
            # The client repeats the request, and then receives the error, if it lasts.
            connection.reset()
            fetch.close()
            if not isinstance(error, ConsentryError | ConnectionError):
                raise
    return response


def _find_trusted_proxy(call: Call) -> str | None:
    """Return the peer's address if it is in `trusted_proxies`. Refuse any other visible proxy."""
    address = call.request.remote
    if address and call.context.config.is_trusted_proxy(address):
        return address
    if header := next((name for name in _PROXY_HEADERS if name in call.request.headers), None):
        raise InvalidRequestError(
            f"the header {header} shows that this request passed a proxy, whose buffers a "
            "revocation cannot discard; fetch results from a node directly, or have an operator "
            f"add {address} to trusted_proxies in node.toml"
        )
    return None


async def _check_api_token(call: Call) -> None:
    """A provider's token cannot be revoked here, and may expire during a long download."""
    if get_bearer_token(call.request).startswith(TOKEN_PREFIX):
        await call.authenticator.authenticate(call.request)


async def _open_fetch(
    call: Call,
    stack: AsyncExitStack,
    connection: ClientConnection,
    run_id: str,
    fetch_id: str,
    wait_seconds: float,
    offset: int,
) -> tuple[Fetch, float, Callable[[int, bool], None]]:
    """Return the fetch, the time at which its wait for the run ended, and the function that
    `admit_download` yields. `stack` holds that admission, but not during the waits for the run
    and for the permits."""
    services, proxy = call.context.services, _find_trusted_proxy(call)

    async def open_as(user: User) -> tuple[Fetch, float, Callable[[int, bool], None]]:
        started_at = time.monotonic()
        record_chunk: Callable[[int, bool], None] | None = None

        async def reserve_memory() -> None:
            nonlocal record_chunk
            record_chunk = await stack.enter_async_context(call.downloads.admit_download(user.name))

        await call.downloads.wait_for_capacity(user.name)  # A full share takes no permits.
        fetch = await services.deliveries.open_fetch(
            user, run_id, fetch_id, connection.reset, proxy, offset, reserve_memory=reserve_memory
        )
        assert record_chunk is not None
        return fetch, started_at, record_chunk

    try:
        return await open_as(call.user)
    except ConflictError:
        await stack.aclose()
        await services.deliveries.wait_for_result(call.user, run_id, wait_seconds)
    if not connection.is_open:
        raise UnavailableError("the client has closed the connection")
    user = await call.authenticator.authenticate(call.request)  # It may have been revoked since
    try:
        return await open_as(user)
    except ConflictError as error:  # The outcome is unknown to this node, or not the expected one
        raise UnavailableError(str(error)) from None


@router.route(
    "POST",
    "/v1/leases/{lease_id}/renewal",
    is_public=True,
    is_rate_limited=False,
    decides_outcome=False,
)
async def renew_lease(call: Call, lease_id: LeaseId, pause: bool = False) -> LeaseGrant:
    """Renew the lease of a download, about 1 s after its previous grant.

    Any node of the member accepts it. It fails with `not_found` as soon as the download is stopped.
    The secret `lease_id` authorizes it, since the download may outlast its token's expiry.
    The download pauses while its lease is expired, and while the latest renewal has `pause`.
    """
    return await call.context.services.leases.renew_lease(lease_id, pause)


@router.route(
    "POST", "/v1/fetches/{fetch_id}/receipt", is_rate_limited=False, decides_outcome=False
)
async def confirm_receipt(call: Call, fetch_id: FetchId) -> None:
    """Report that the client has read the whole response, or has closed its connection.

    Any node of the member accepts it. It ends the lease, so the client must accept no later byte.
    """
    await call.context.services.deliveries.confirm_receipt(call.user, fetch_id)

"""Runs requests against a member's nodes, with hedging, failover and retries."""

import asyncio
import math
import random
import secrets
import socket
import ssl
import time
import urllib.parse
from collections import Counter
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterable, Iterator
from contextlib import contextmanager, suppress
from functools import cached_property
from typing import Any, TypeVar

import aiohttp

from consentry.client.endpoint import Endpoint, NodeFaultError, Query
from consentry.client.profile import Profile
from consentry.model.errors import (
    AuthenticationError,
    ConsentryError,
    InvalidRequestError,
    OverloadedError,
    UnavailableError,
)
from consentry.model.tls import create_tls_context, reject_revoked_certificates
from consentry.runtime.overload import SilenceCounter, confirm_silence
from consentry.runtime.tasks import Backoff
from consentry.wire.api import PAGE_SIZE_MAX, REQUEST_ID_HEADER, Page

ResultT = TypeVar("ResultT")

Operation = Callable[[Endpoint], Awaitable[ResultT]]

DEFAULT_TIMEOUT_SECONDS = 30.0
CONNECT_TIMEOUT_SECONDS = 20.0
KEEPALIVE_SECONDS = 240.0  # Below the node's, so that the client closes idle connections first
CLOSE_TIMEOUT_SECONDS = 2.0
COMMIT_CHECK_SECONDS = 3.0
LONG_POLL_SECONDS = 20.0
RESPONSE_GRACE_SECONDS = 0.5
# A connection fails once the node's machine has acknowledged nothing for this long.
ACKNOWLEDGMENT_TIMEOUT_SECONDS = 15
# With fewer unanswered submissions, the preferred node's warm caches outweigh its backlog.
SPREAD_SUBMISSION_COUNT_MIN = 8
DEMOTION_SECONDS = 30.0  # How long a failed node is excluded from that load balancing
# After a refusal for overload, further nodes' run queues would only take other users' share.
OVERLOAD_SECONDS = 30.0


def _create_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    """A crashed host or a firewall can drop a connection without a reset, while probes succeed."""
    tcp_socket = socket.socket(*address[:3])
    tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    interval_seconds = ACKNOWLEDGMENT_TIMEOUT_SECONDS // 3
    options = {
        "TCP_KEEPIDLE": interval_seconds,
        "TCP_KEEPALIVE": interval_seconds,  # Its name on macOS
        "TCP_KEEPINTVL": interval_seconds,
        "TCP_USER_TIMEOUT": 1000 * ACKNOWLEDGMENT_TIMEOUT_SECONDS,
    }
    for name in options.keys() & vars(socket).keys():
        tcp_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), options[name])
    return tcp_socket


def quote(path_segment: str) -> str:
    if path_segment in ("", ".", ".."):
        raise InvalidRequestError(f"{path_segment!r} is not a valid identifier")
    return urllib.parse.quote(path_segment, safe="")


class Listing(list[ResultT]):
    """A list that lacks the items of `unavailable_members`, which did not answer."""

    def __init__(self, items: Iterable[ResultT], unavailable_members: Iterable[str]) -> None:
        super().__init__(items)
        self.unavailable_members = tuple(dict.fromkeys(unavailable_members))


class Deadline:
    """The end of a wait that nodes perform for the client. None means no limit."""

    def __init__(self, timeout_seconds: float | None) -> None:
        self._end = math.inf if timeout_seconds is None else time.monotonic() + timeout_seconds

    @property
    def is_expired(self) -> bool:
        return time.monotonic() >= self._end

    def get_wait_seconds(self) -> float:
        """Return how long a node should hold the next request."""
        return round(min(max(self._end - time.monotonic(), 0), LONG_POLL_SECONDS), 3)

    def get_timeout_seconds(self) -> float:
        """Return the remaining time, plus enough for a node to report what it still waits for."""
        return self._end - time.monotonic() + RESPONSE_GRACE_SECONDS


class Session:
    """The connections to one member's nodes. It belongs to the event loop that first uses it."""

    def __init__(self, profile: Profile, timeout_seconds: float) -> None:
        self.profile = profile
        self.timeout_seconds = timeout_seconds
        self._background_tasks: set[asyncio.Task[None]] = set()
        self._is_closed = False
        self._submission_counts: Counter[Endpoint] = Counter()  # Of unanswered ones
        self._demotion_times: dict[Endpoint, float] = {}
        self._overloaded_at = -math.inf
        self._ssl_context = create_tls_context(is_server=False)
        try:
            self._ssl_context.load_verify_locations(cadata=profile.ca_certificate)
        except (ssl.SSLError, TypeError, ValueError) as error:
            raise InvalidRequestError(f"invalid ca_certificate in the profile: {error}") from None
        reject_revoked_certificates(self._ssl_context, profile.certificate_floors)

    @cached_property
    def _http(self) -> aiohttp.ClientSession:
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=self._ssl_context,
                limit=0,
                keepalive_timeout=KEEPALIVE_SECONDS,
                socket_factory=_create_socket,
            ),
            headers={"Authorization": f"Bearer {self.profile.token}"},
            timeout=aiohttp.ClientTimeout(total=None, sock_connect=CONNECT_TIMEOUT_SECONDS),
            cookie_jar=aiohttp.DummyCookieJar(),
        )

    @cached_property
    def endpoints(self) -> list[Endpoint]:
        """The nodes in order of preference: as in the profile, and failed nodes last.

        Clients that share a node also share its connections to other members and its plan cache.
        """
        silences = SilenceCounter(tolerated_count=0)
        impairment_times: dict[Endpoint, float] = {}
        endpoints = [
            Endpoint(self._http, url, silences, impairment_times) for url in self.profile.urls
        ]
        if len(endpoints) == 1:
            endpoints[0].assume_load_balancer(self.profile.member)
        return endpoints

    @contextmanager
    def assign_gateway(self) -> Iterator[Endpoint]:
        """Yield the node for one submission. See journal/submission-bursts.md."""
        gateway, counts = self.endpoints[0], self._submission_counts
        is_overloaded = time.monotonic() - self._overloaded_at < OVERLOAD_SECONDS
        if counts[gateway] >= SPREAD_SUBMISSION_COUNT_MIN and not is_overloaded:
            gateway = min(map(self.resolve_gateway, self.endpoints), key=counts.__getitem__)
        counts[gateway] += 1
        try:
            yield gateway
        finally:
            counts[gateway] -= 1

    def resolve_gateway(self, gateway: Endpoint | None) -> Endpoint:
        """Return `gateway`, or the preferred node if `gateway` is None or has failed recently."""
        if gateway is None or (
            time.monotonic() - self._demotion_times.get(gateway, -math.inf) < DEMOTION_SECONDS
        ):
            return self.endpoints[0]
        return gateway

    async def request(
        self,
        method: str,
        path: str,
        response_type: type[ResultT],
        *,
        query: Query | None = None,
        body: object = None,
        content: Any = None,
        timeout_seconds: float | None = None,
        first: Endpoint | None = None,
        repetition_seconds: float = 0.0,
    ) -> ResultT:
        """Send a request to as many nodes as it takes to get an answer.

        Unless `method` is GET, its copies share a request id, and so have one outcome. For up to
        `repetition_seconds`, a timeout repeats the request for twice as long if a node is healthy.
        """
        headers = None if method == "GET" else {REQUEST_ID_HEADER: secrets.token_hex(16)}
        copy_count = 0

        def send_copy(endpoint: Endpoint) -> Awaitable[ResultT]:
            nonlocal copy_count
            copy_count += 1
            return endpoint.request(
                method,
                path,
                response_type,
                query=query,
                body=body,
                content=content,
                headers=headers,
            )

        repetition_deadline = Deadline(repetition_seconds)
        if timeout_seconds is None:
            timeout_seconds = self.timeout_seconds
        while True:
            try:
                return await self.run(send_copy, timeout_seconds, first=first)
            except (TimeoutError, AuthenticationError) as error:
                is_timeout = isinstance(error, TimeoutError)
                if is_timeout and not repetition_deadline.is_expired and await self._can_commit():
                    timeout_seconds *= 2
                    continue
                if method != "GET" and (copy_count > 1 or is_timeout):
                    error.args = (f"{error}. It is unknown whether the request takes effect",)
                raise

    async def _can_commit(self) -> bool:
        """Return whether a node answers a read of the ledger, which needs a majority."""
        try:
            await self.request("GET", "/v1/tables", bytes, timeout_seconds=COMMIT_CHECK_SECONDS)
        except (ConsentryError, TimeoutError):
            return False
        return True

    async def iter_pages(
        self,
        path: str,
        item_type: type[ResultT],
        *,
        query: Query | None = None,
        limit: int | None = None,
    ) -> AsyncGenerator[ResultT]:
        """Yield the items of a paginated list: all, or the first `limit`."""
        async for page in self._iter_page_objects(path, item_type, query, limit):
            for item in page.items:
                yield item

    async def read_listing(
        self, path: str, item_type: type[ResultT], query: Query | None, limit: int | None
    ) -> Listing[ResultT]:
        """Like `iter_pages`, for a list that other members contribute to."""
        pages = [page async for page in self._iter_page_objects(path, item_type, query, limit)]
        return Listing(
            (item for page in pages for item in page.items),
            (member for page in pages for member in page.unavailable_members),
        )

    async def _iter_page_objects(
        self, path: str, item_type: type[ResultT], query: Query | None, limit: int | None
    ) -> AsyncGenerator[Page[ResultT]]:
        page_type = Page[item_type]  # type: ignore[valid-type]
        remaining_count = math.inf if limit is None else limit
        cursor = None
        while remaining_count > 0:
            position = {"cursor": cursor, "limit": min(remaining_count, PAGE_SIZE_MAX)}
            page = await self.request("GET", path, page_type, query={**(query or {}), **position})
            yield page
            remaining_count -= len(page.items)
            cursor = page.next_cursor
            if cursor is None:
                return

    async def run(
        self,
        operation: Operation[ResultT],
        timeout_seconds: float | None = None,
        *,
        first: Endpoint | None = None,
    ) -> ResultT:
        """Return the first outcome of `operation` that is not an `UnavailableError`.

        It starts at another node whenever it fails or its node goes silent. A silent node may only
        be slow, so its attempt continues until there is an outcome. `timeout_seconds` defaults to
        the session's, and may be `math.inf`.
        """
        if self._is_closed:
            raise ConsentryError("the client is closed")
        if timeout_seconds is None:
            timeout_seconds = self.timeout_seconds
        attempts: dict[asyncio.Task[ResultT], Endpoint] = {}
        errors: dict[Endpoint, UnavailableError] = {}
        timeout = asyncio.timeout(None if timeout_seconds == math.inf else timeout_seconds)
        try:
            async with timeout:
                return await self._hedge(operation, first, attempts, errors)
        except TimeoutError:
            if not timeout.expired():
                raise
            causes = "".join(f"; {text}" for text in dict.fromkeys(map(str, errors.values())))
            overloads = (error for error in errors.values() if isinstance(error, OverloadedError))
            raise TimeoutError(
                f"no node of {self.profile.member} completed the request within "
                f"timeout_seconds={timeout_seconds:.3g}{causes}"
            ) from next(overloads, None)
        finally:
            for attempt in attempts:
                attempt.cancel()
            await asyncio.gather(*attempts, return_exceptions=True)

    async def _hedge(
        self,
        operation: Operation[ResultT],
        first: Endpoint | None,
        attempts: dict[asyncio.Task[ResultT], Endpoint],
        errors: dict[Endpoint, UnavailableError],
    ) -> ResultT:
        failure_backoff, delay_seconds = Backoff(random.SystemRandom()), 0.0
        overload_backoff = Backoff(random.SystemRandom(), initial_seconds=0.25, max_seconds=2.0)
        endpoint = first or self.endpoints[0]
        while True:
            watchers = []
            if endpoint not in attempts.values():
                attempt = asyncio.create_task(_run_after(delay_seconds, operation, endpoint))
                attempts[attempt] = endpoint
                watchers.append(asyncio.create_task(confirm_silence(endpoint.wait_until_silent)))
            try:
                await asyncio.wait([*attempts, *watchers], return_when=asyncio.FIRST_COMPLETED)
            finally:
                for watcher in watchers:
                    watcher.cancel()
            if any(watcher.done() for watcher in watchers):
                self._demote(endpoint)
            retry_after_seconds = 0
            for attempt in [attempt for attempt in attempts if attempt.done()]:
                endpoint = attempts.pop(attempt)
                try:
                    return attempt.result()
                except UnavailableError as error:
                    errors.pop(endpoint, None)  # `errors` is ordered by the latest failure.
                    errors[endpoint] = error
                    if isinstance(error, OverloadedError):
                        # The node stays preferred for other requests, since its caches are warm.
                        delay_seconds = overload_backoff.get_next_delay()
                        retry_after_seconds = error.retry_after_seconds
                        self._overloaded_at = time.monotonic()
                        continue
                    self._demote(endpoint)
                    if len(errors) == len(self.endpoints):
                        delay_seconds = failure_backoff.get_next_delay()
            faults = [error for error in errors.values() if isinstance(error, NodeFaultError)]
            if len(faults) == len(self.endpoints):
                raise ConsentryError(str(faults[-1]))
            if retry_after_seconds and not attempts:  # A second node would only add to the load.
                await asyncio.sleep(retry_after_seconds * random.SystemRandom().uniform(1, 1.5))
                delay_seconds = 0.0
                continue
            candidates = [*(node for node in self.endpoints if node not in errors), *errors]
            endpoint = next(
                (node for node in candidates if node not in attempts.values()), endpoint
            )

    def _demote(self, endpoint: Endpoint) -> None:
        self.endpoints.remove(endpoint)
        self.endpoints.append(endpoint)
        self._demotion_times[endpoint] = time.monotonic()

    def start_background(self, request: Coroutine[Any, Any, object]) -> None:
        """Run `request` without waiting for it. `close` gives it a moment to finish."""

        async def run_request() -> None:
            with suppress(ConsentryError, TimeoutError):
                await request

        task = asyncio.create_task(run_request())
        self._background_tasks.add(task)
        task.add_done_callback(self._background_tasks.discard)

    async def close(self) -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
                await asyncio.gather(*self._background_tasks)
        self._is_closed = True
        for endpoint in self.endpoints:
            endpoint.cancel_probe()
        await self._http.close()


async def _run_after(
    delay_seconds: float, operation: Operation[ResultT], endpoint: Endpoint
) -> ResultT:
    if delay_seconds:
        await asyncio.sleep(delay_seconds)
    return await operation(endpoint)


class ClientBase:
    """Base class of the groups of methods that make up `AsyncClient`."""

    _session: Session

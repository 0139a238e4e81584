"""One node as the client sees it: requests, their errors, and silence detection."""

import asyncio
import io
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from functools import partial
from typing import Any, TypeVar

import aiohttp
import msgspec

from consentry.client.balancer import Balancer
from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.text import convert_to_text
from consentry.model.version import VERSION
from consentry.runtime.overload import DecayingPeak, SilenceCounter
from consentry.wire.api import ErrorResponse, NodeHealth

ResponseT = TypeVar("ResponseT")

Query = Mapping[str, str | int | float | None]

# A pending request triggers probes at an eighth of its age, within these bounds.
PROBE_INTERVAL_SECONDS_MIN = 0.05
PROBE_INTERVAL_SECONDS_MAX = 0.25
PROBE_TIMEOUT_SECONDS = 5.0
# A node is silent once a probe takes longer than a multiple of the recent round-trip time.
SILENCE_ROUND_TRIPS = 4
SILENCE_SECONDS_MIN = 0.1
SILENCE_SECONDS_MAX = 1.0
_PROXY_STATUSES = (502, 503, 504)  # A proxy's connection to the node has failed.
_TIMER_RESOLUTION_SECONDS = 0.01
_IMPAIRMENT_SECONDS = 10.0  # How long a failed probe says something about the member's load


class NodeFaultError(UnavailableError):
    """A failure that another node may not have, but that a retry at this node would repeat."""


class Endpoint:
    def __init__(
        self,
        http: aiohttp.ClientSession,
        url: str,
        silences: SilenceCounter,
        impairment_times: dict["Endpoint", float],
    ) -> None:
        """The member's endpoints share `silences` and `impairment_times`."""
        self._silences = silences
        self._impairment_times = impairment_times
        self._is_silent = False
        self.url = url.rstrip("/")
        self._http = http
        self._loop = asyncio.get_running_loop()
        self._responded_at = float("-inf")
        self._silence_peak = DecayingPeak()
        self._probe: asyncio.Task[None] | None = None
        self._balancer: Balancer | None = None

    def assume_load_balancer(self, member: str) -> None:
        """Hedge each request at this URL, which may lead to any node of `member`."""
        query = {"probe_member": "true"}  # A node of 0.6.0 refuses it, and so gets no copy.
        get_health = partial(self._send, "GET", "/v1/health", NodeHealth, query=query)
        self._balancer = Balancer(member, get_health)

    async def request(
        self,
        method: str,
        path: str,
        response_type: type[ResponseT],
        *,
        query: Query | None = None,
        body: object = None,
        content: Any = None,
        media_type: str | None = None,
        headers: Mapping[str, str] | None = None,
    ) -> ResponseT:
        """Send `body` as JSON or `content` as is. `response_type=bytes` returns the raw body.

        With `media_type`, `content` is the bytes of a file.
        """

        async def send_copy() -> ResponseT:
            payload = content
            if media_type is not None:
                payload = aiohttp.BytesIOPayload(io.BytesIO(content), content_type=media_type)
            return await self._send(
                method,
                path,
                response_type,
                query=query,
                body=body,
                content=payload,
                headers=headers,
            )

        if self._balancer is None:
            return await send_copy()
        return await self._balancer.send_request(send_copy, len(content) if media_type else 0)

    async def _send(
        self, method: str, path: str, response_type: type[ResponseT], **options: Any
    ) -> ResponseT:
        response = await self.open_response(method, path, **options)
        with self.translate_errors():
            data = await response.read()
        if response_type is bytes:
            return data  # type: ignore[return-value]
        try:
            return msgspec.json.decode(data or b"null", type=response_type)
        except msgspec.ValidationError as error:
            raise ConsentryError(
                f"Consentry {VERSION} cannot read the response of {self.url}: {error}. The request "
                "has succeeded. Install the node's release for this client"
            ) from None

    async def open_response(
        self,
        method: str,
        path: str,
        *,
        query: Query | None = None,
        body: object = None,
        content: Any = None,
        headers: Mapping[str, str] | None = None,
    ) -> aiohttp.ClientResponse:
        """Return a successful response whose body is unread, or raise the node's error."""
        if body is not None:
            content = aiohttp.BytesPayload(
                msgspec.json.encode(body), content_type="application/json"
            )
        parameters = {
            name: convert_to_text(value)
            for name, value in (query or {}).items()
            if value is not None
        }
        with self.translate_errors():
            response = await self._http.request(
                method,
                self.url + path,
                params=parameters,
                data=content,
                headers=headers,
                allow_redirects=False,
            )
            if response.status < 300:
                self._responded_at, self._is_silent = self._loop.time(), False
                return response
            data = await response.read()
        try:
            info = msgspec.json.decode(data, type=ErrorResponse).error
        except msgspec.DecodeError:
            error_type = UnavailableError if response.status in _PROXY_STATUSES else NodeFaultError
            raise error_type(f"{self.url} returned HTTP status {response.status}") from None
        if response.status == 500:
            raise NodeFaultError(f"{self.url}: {info.message}")
        error = ConsentryError.from_info(info)
        if response.status == 503 and type(error) is ConsentryError:  # Only nodes define its code.
            raise UnavailableError(info.message)
        raise error

    @contextmanager
    def translate_errors(self) -> Iterator[None]:
        """Raise network errors as `UnavailableError`."""
        try:
            yield
        except aiohttp.ClientSSLError as error:
            raise NodeFaultError(f"TLS handshake with {self.url} failed: {error}") from None
        except (aiohttp.ClientError, OSError) as error:
            raise UnavailableError(f"{self.url}: {error or type(error).__name__}") from None

    async def is_impaired(self) -> bool:
        """Return whether the node fails a strict probe, or does not answer it in time."""
        try:
            async with asyncio.timeout(SILENCE_SECONDS_MAX):
                await self._send("GET", "/v1/health/ready", bytes, query={"is_strict": "true"})
        except (ConsentryError, TimeoutError):
            return True
        return False

    async def wait_until_silent(self) -> None:
        """Return when the node stops answering probes as ready, however long requests take."""
        started_at = self._loop.time()
        while True:
            interval_seconds = min(
                max((self._loop.time() - started_at) / 8, PROBE_INTERVAL_SECONDS_MIN),
                PROBE_INTERVAL_SECONDS_MAX,
            )
            interval_seconds += self._get_silence_seconds() - SILENCE_SECONDS_MIN
            await asyncio.sleep(interval_seconds)
            if self._loop.time() - self._responded_at < interval_seconds:
                continue
            probe, probed_at = self._start_probe(), self._loop.time()
            await self._wait_for_probe(probe, probed_at)
            if self._responded_at < probed_at:
                if not self._is_silent:
                    self._is_silent = True
                    self._silences.record_silence(self._loop.time())
                return

    async def _wait_for_probe(self, probe: asyncio.Task[None], probed_at: float) -> None:
        deadline, lag_seconds = probed_at, 0.0
        while not probe.done() and self._responded_at < probed_at:
            now = self._loop.time()
            # While this event loop lags, the answer may be unread in the socket.
            lag_seconds += max(now - deadline, 0.0)
            factor = self._silences.get_timeout_factor(now)
            deadline = probed_at + self._get_silence_seconds() * factor + 2 * lag_seconds
            if deadline - now < _TIMER_RESOLUTION_SECONDS:
                return
            await asyncio.wait([probe], timeout=deadline - now)

    def _start_probe(self) -> asyncio.Task[None]:
        """If another node is impaired too, the cause is load, to which a hedge would add."""
        oldest_time = self._loop.time() - _IMPAIRMENT_SECONDS
        others = [
            endpoint
            for endpoint, time in self._impairment_times.items()
            if endpoint is not self and time > oldest_time
        ]
        for endpoint in others:  # It may have recovered.
            endpoint._ensure_probe(is_strict=True, is_recheck=True)
        return self._ensure_probe(is_strict=not others, is_recheck=False)

    def _ensure_probe(self, *, is_strict: bool, is_recheck: bool) -> asyncio.Task[None]:
        if self._probe is None or self._probe.done():
            self._probe = self._loop.create_task(self._send_probe(is_strict, is_recheck))
        return self._probe

    async def _send_probe(self, is_strict: bool, is_recheck: bool) -> None:
        started_at = self._loop.time()
        query = {"is_strict": "true" if is_strict else None}
        try:
            async with asyncio.timeout(PROBE_TIMEOUT_SECONDS):
                await self._send("GET", "/v1/health/ready", bytes, query=query)
        except ConsentryError:
            if not is_recheck:
                self._impairment_times[self] = self._loop.time()
            return
        except TimeoutError:
            return
        if is_strict:
            self._impairment_times.pop(self, None)
        # A busy or distant node raises its threshold quickly. One pause only doubles it.
        now, silence_seconds = self._loop.time(), self._get_silence_seconds()
        target_seconds = min(SILENCE_ROUND_TRIPS * (now - started_at), 2 * silence_seconds)
        if target_seconds > silence_seconds:
            self._silence_peak.add_sample(target_seconds, now)

    def _get_silence_seconds(self) -> float:
        peak_seconds = self._silence_peak.get_seconds(self._loop.time())
        return min(max(peak_seconds, SILENCE_SECONDS_MIN), SILENCE_SECONDS_MAX)

    def cancel_probe(self) -> None:
        if self._probe is not None:
            self._probe.cancel()

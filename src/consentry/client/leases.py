"""The lease of a download. Outside it, bytes may have left a proxy after a revocation."""

import asyncio
import time
from collections.abc import Callable

import aiohttp

from consentry.client.endpoint import Endpoint, NodeFaultError
from consentry.client.session import quote
from consentry.model.errors import NotFoundError, UnavailableError
from consentry.wire.api import LEASE_ID_HEADER, LEASE_SECONDS_HEADER, LeaseGrant

# Before the first renewal, which a short download never needs, and after a failed one
RENEWAL_DELAY_SECONDS = 0.1
RENEWAL_TIMEOUT_SECONDS = 10.0
RENEWAL_ATTEMPT_COUNT = 4
# Both advance during suspend: the first on Linux, and the second on macOS.
_CLOCK_ID = getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC)


def read_clock() -> float:
    return time.clock_gettime(_CLOCK_ID)


class Lease:
    """Keeps one renewal pending, which the gateway fails as soon as it stops the download."""

    def __init__(
        self,
        endpoint: Endpoint,
        response: aiohttp.ClientResponse,
        requested_at: float,
        on_failure: Callable[[], None],
    ) -> None:
        """`requested_at` is `read_clock()` before the request of `response`."""
        headers, self._content = response.headers, response.content
        try:
            self._path = f"/v1/leases/{quote(headers[LEASE_ID_HEADER])}/renewal"
            self._expires_at = requested_at + float(headers[LEASE_SECONDS_HEADER])
        except KeyError as error:
            raise NodeFaultError(
                f"the response of {endpoint.url} lacks the header {error}; a proxy must forward it"
            ) from None
        self._endpoint = endpoint
        self._error: Exception | None = None  # Set once the lease has ended
        self._changed = asyncio.Event()
        self._task = asyncio.create_task(self._run_renewals(on_failure))

    def is_valid(self) -> bool:
        """Call this after receiving bytes, and before using them. Raises once it has ended."""
        if self._error is not None:
            raise self._error
        return read_clock() < self._expires_at

    async def wait_until_valid(self) -> None:
        while not self.is_valid():
            self._changed.clear()
            await self._changed.wait()

    def close(self) -> None:
        """End the lease. This must precede the receipt."""
        self._error = self._error or UnavailableError("the download is closed")
        self._changed.set()
        self._task.cancel()

    async def _run_renewals(self, on_failure: Callable[[], None]) -> None:
        await asyncio.sleep(RENEWAL_DELAY_SECONDS)
        try:
            while True:
                await self._renew_lease()
                self._changed.set()
        except Exception as error:
            self._error = error
            on_failure()

    async def _renew_lease(self) -> None:
        url, failure_count = self._endpoint.url, 0
        failure: UnavailableError
        while failure_count < RENEWAL_ATTEMPT_COUNT:
            requested_at, byte_count = read_clock(), self._content.total_bytes
            query = {"pause": None if self.is_valid() else "true"}
            try:
                async with asyncio.timeout(RENEWAL_TIMEOUT_SECONDS):
                    grant = await self._endpoint.request(
                        "POST", self._path, LeaseGrant, query=query
                    )
            except NotFoundError:
                # Retryable: the permits of the next fetch give the authoritative refusal.
                raise UnavailableError(f"{url} has stopped the download") from None
            except TimeoutError:
                failure = UnavailableError(f"{url} has not renewed the download's lease")
            except UnavailableError as error:
                failure = error
            else:
                self._expires_at = requested_at + grant.lease_seconds
                if (delay_seconds := read_clock() - self._expires_at) < 0:
                    return
                failure = NodeFaultError(
                    f"the round trip to {url} is too long for a download: "
                    f"its lease arrived {delay_seconds:.1f} s after it had expired"
                )
            # While result bytes arrive, the answer may only be queued behind them.
            failure_count = failure_count + 1 if self._content.total_bytes == byte_count else 0
            await asyncio.sleep(RENEWAL_DELAY_SECONDS)
        raise failure

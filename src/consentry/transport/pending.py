"""The calls that wait for a response, with one timer for all their deadlines."""

import asyncio
import math
from time import monotonic
from typing import Any

from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import NodeId
from consentry.transport.interface import Request

_TIMER_RESOLUTION_SECONDS = 0.005  # Bounds the rate of scans when many calls expire


class PendingCalls:
    def __init__(self, node: NodeId) -> None:
        self._node = node
        self._loop = asyncio.get_running_loop()
        self._calls: dict[int, tuple[asyncio.Future[Any], type[Request[Any]], float]] = {}
        self._last_call_id = 0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_deadline = math.inf

    def add(
        self, future: asyncio.Future[Any], request_type: type[Request[Any]], timeout_seconds: float
    ) -> int:
        """Return the id of a new call. `future` fails if it is pending after `timeout_seconds`."""
        self._last_call_id = call_id = self._last_call_id + 1
        deadline = monotonic() + timeout_seconds
        self._calls[call_id] = (future, request_type, deadline)
        if deadline < self._timer_deadline:
            self._set_timer(deadline)
        return call_id

    def get_request_type(self, call_id: int) -> type[Request[Any]] | None:
        """Return None if the call has expired, or was never made."""
        call = self._calls.get(call_id)
        return None if call is None else call[1]

    def finish(self, call_id: int, outcome: object) -> None:
        """Complete a call with a response or a `ConsentryError`, unless it has already ended."""
        call = self._calls.pop(call_id, None)
        if call is not None:
            complete_future(call[0], outcome)

    def fail_all(self, reason: str, error_type: type[UnavailableError] = UnavailableError) -> None:
        for call_id in list(self._calls):
            self.finish(call_id, error_type(f"connection to {self._node} failed: {reason}"))
        self._set_timer(math.inf)

    def _set_timer(self, deadline: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        self._timer_deadline = deadline
        if deadline < math.inf:
            delay = max(deadline - monotonic(), _TIMER_RESOLUTION_SECONDS)
            self._timer = self._loop.call_later(delay, self._expire_calls)

    def _expire_calls(self) -> None:
        now = monotonic()
        next_deadline = math.inf
        for call_id, (_, request_type, deadline) in list(self._calls.items()):
            if deadline <= now:
                message = f"the {request_type.tag} call to {self._node} timed out"
                self.finish(call_id, UnavailableError(message))
            elif deadline < next_deadline:
                next_deadline = deadline
        self._set_timer(next_deadline)


def complete_future(future: asyncio.Future[Any], outcome: object) -> None:
    if future.done():  # Cancelled by the caller
        return
    if isinstance(outcome, ConsentryError):
        future.set_exception(outcome)
        future.exception()  # A caller may ignore a call's outcome without a warning in the log
    else:
        future.set_result(outcome)

"""Runs an operation on one of several equivalent nodes, and moves on from a silent one."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Generic, NoReturn, TypeVar

from consentry.model.errors import ConnectionLostError, NotFoundError, UnavailableError
from consentry.model.identity import NodeId
from consentry.runtime.overload import (
    LASTING_SILENCE_SECONDS,
    confirm_silence,
    get_confirmation_seconds,
)
from consentry.runtime.tasks import wait_for_first
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Request, Transport

ResultT = TypeVar("ResultT")

# An operation that finishes within this time costs one timer: no task and no probe.
WATCH_DELAY_SECONDS = 0.01
_FIRST_RETRY_SECONDS = 0.05
_RETRY_SECONDS_MAX = 1.0
_UNREACHABLE_POLL_SECONDS = 0.1
_RECONNECT_SILENCE_SECONDS = 2.5  # Enough for a new connection whose first packet is lost
_LOST_CONNECTION_COUNT_MAX = 20  # Ends a call that itself causes the resets
_QUEUED_CALL_TIMEOUT_SECONDS = 6 * 3600.0

NodeWatch = Callable[[NodeId], Awaitable[object]]


class _Hedge(Generic[ResultT]):
    def __init__(
        self,
        transport: Transport,
        nodes: Sequence[NodeId],
        operation: Callable[[NodeId], Awaitable[ResultT]],
        wait_until_stalled: NodeWatch | None,
        silence_seconds_min: float,
        is_receiving: Callable[[NodeId], bool] | None,
    ) -> None:
        self._is_receiving = is_receiving
        self._silence_seconds_min = silence_seconds_min
        self._transport = transport
        self._wait_until_stalled = wait_until_stalled
        self._operation = operation
        self._loop = asyncio.get_running_loop()
        self._next_nodes = deque(nodes)
        self._failed_nodes: list[NodeId] = []
        self._nodes_without_failure = list(nodes)
        self._operations: dict[asyncio.Future[ResultT], NodeId] = {}  # Those that are running
        self._watched_node: NodeId | None = None
        self._watch: asyncio.TimerHandle | asyncio.Task[None] | None = None
        self._retry_seconds = _FIRST_RETRY_SECONDS
        self.result: asyncio.Future[ResultT] = self._loop.create_future()

    def start_next_node(self) -> None:
        if self.result.done():
            return
        if not self._next_nodes:
            self._next_nodes, self._failed_nodes = deque(self._failed_nodes), []
        node = self._next_nodes.popleft()
        future: asyncio.Future[ResultT]
        try:
            future = asyncio.ensure_future(self._operation(node))
        except Exception as error:
            future = self._loop.create_future()
            future.set_exception(error)
        future.add_done_callback(self._handle_outcome)
        self._operations[future] = node
        if self._next_nodes or self._failed_nodes:
            self._schedule_watch(node, WATCH_DELAY_SECONDS)

    def cancel(self) -> None:
        self._stop_watch()
        for future in self._operations:
            future.cancel()

    def _schedule_watch(self, node: NodeId, delay_seconds: float) -> None:
        self._watched_node = node
        self._watch = self._loop.call_later(delay_seconds, self._start_watch, node)

    def _start_watch(self, node: NodeId) -> None:
        self._watch = self._loop.create_task(self._watch_node(node))

    async def _watch_node(self, node: NodeId) -> None:
        suspicion = self._confirm_suspicion(node)
        if self._wait_until_stalled is None:
            await suspicion
        else:
            await wait_for_first([suspicion, self._wait_until_stalled(node)])
        self._watch = self._watched_node = None
        self._silence_seconds_min = 0.0  # Several nodes may share the fault.
        self.start_next_node()

    async def _confirm_suspicion(self, node: NodeId) -> None:
        transport = self._transport
        while True:
            await wait_for_lasting_suspicion(transport, node, self._claim_silence_seconds)
            if self._is_receiving is None or not self._is_receiving(node):
                return
            while self._is_receiving(node) and transport.is_silent(node):
                await asyncio.sleep(_UNREACHABLE_POLL_SECONDS)
            if transport.is_suspected(node):
                return

    def _claim_silence_seconds(self) -> float:
        """Return how long a suspicion must last. Acting on it at once costs a token."""
        if self._silence_seconds_min:
            return self._silence_seconds_min
        return 0.0 if self._transport.hedge_budget.take_token() else LASTING_SILENCE_SECONDS

    def _stop_watch(self) -> None:
        if self._watch is not None:
            self._watch.cancel()
            self._watch = self._watched_node = None

    def _handle_outcome(self, future: asyncio.Future[ResultT]) -> None:
        node = self._operations.pop(future)
        error = (
            UnavailableError("the operation was cancelled")
            if future.cancelled()
            else future.exception()
        )
        if self.result.done():
            return
        if error is None:
            self.result.set_result(future.result())
            return
        self._failed_nodes.append(node)
        if node in self._nodes_without_failure:
            self._nodes_without_failure.remove(node)
        if not isinstance(error, UnavailableError) or not self._nodes_without_failure:
            self.result.set_exception(error)
        elif self._watched_node in (node, None):  # Otherwise a successor is running
            self._stop_watch()
            if self._next_nodes:
                self.start_next_node()
            else:
                self._schedule_watch([*self._operations.values()][-1], self._retry_seconds)
                self._retry_seconds = min(2 * self._retry_seconds, _RETRY_SECONDS_MAX)


async def hedge(
    transport: Transport,
    nodes: Sequence[NodeId],
    operation: Callable[[NodeId], Awaitable[ResultT]],
    wait_until_stalled: NodeWatch | None = None,
    silence_seconds_min: float = 0.0,
    is_receiving: Callable[[NodeId], bool] | None = None,
) -> ResultT:
    """Run `operation` on `nodes[0]`, and on each next node once the previous fails or is silent.

    A node also counts as silent while it reports that it is impaired, and once `wait_until_stalled`
    returns for it. The first silence must last for `silence_seconds_min`. Unanswered pings do not
    count while `is_receiving` reports that the operation gets bytes on another connection.

    An operation on a silent node keeps running. The first result, or the first error other than
    `UnavailableError`, cancels the other operations without waiting for them. While only silent
    nodes have not failed, the others are retried. Once every node has failed, the last
    `UnavailableError` is raised.
    """
    if not nodes:
        raise UnavailableError("there is no node to call")
    transport.hedge_budget.record_operation()
    state = _Hedge(
        transport, nodes, operation, wait_until_stalled, silence_seconds_min, is_receiving
    )
    try:
        state.start_next_node()
        return await state.result
    finally:
        state.cancel()


async def wait_until_unreachable(
    transport: Transport, nodes: Sequence[NodeId], extra_seconds: float = 0.0
) -> None:
    """Return once none of `nodes` answers. The silence must last longer after a long wait."""
    loop = asyncio.get_running_loop()
    started_at = loop.time()
    while True:
        await asyncio.sleep(_UNREACHABLE_POLL_SECONDS)
        confirmation_seconds = get_confirmation_seconds(loop.time() - started_at)
        if transport.are_unreachable(nodes, max(confirmation_seconds, extra_seconds)):
            return


async def wait_for_lasting_suspicion(
    transport: Transport, node: NodeId, get_seconds_min: Callable[[], float]
) -> None:
    """Return once `node` has been silent or impaired for `get_seconds_min()` without a break."""
    await confirm_silence(
        partial(transport.wait_until_suspected, node),
        partial(transport.is_suspected, node),
        get_seconds_min,
    )


async def call_until_unreachable(
    transport: Transport,
    node: NodeId,
    request: Request[ResultT],
    watch_delay_seconds: float,
    silence_seconds: float = _RECONNECT_SILENCE_SECONDS,
) -> ResultT:
    """Send the idempotent `request` to `node`, and wait for as long as that answers pings.

    Use it where a failure repeats expensive work. A lost connection repeats the request. After
    that, or after `watch_delay_seconds`, a silence or impairment of `silence_seconds` raises
    `UnavailableError`. So does a refused connection, at once. The handler's errors are raised.
    """

    def send_request() -> asyncio.Future[ResultT]:
        return asyncio.ensure_future(transport.call(node, request, _QUEUED_CALL_TIMEOUT_SECONDS))

    async def repeat_request(call: asyncio.Future[ResultT]) -> ResultT:
        for count in range(_LOST_CONNECTION_COUNT_MAX):
            try:
                return await call
            except ConnectionLostError:
                await asyncio.sleep(min(count * _FIRST_RETRY_SECONDS, _RETRY_SECONDS_MAX))
                call = send_request()
        return await call

    async def raise_when_silent() -> NoReturn:
        await wait_for_lasting_suspicion(transport, node, lambda: silence_seconds)
        raise UnavailableError(
            f"{node} was silent or impaired for {silence_seconds} s of a {request.tag} call"
        )

    call = send_request()
    try:
        await asyncio.wait([call], timeout=watch_delay_seconds)
        if call.done() and not isinstance(call.exception(), ConnectionLostError):
            return call.result()
        return await wait_for_first([repeat_request(call), raise_when_silent()])
    finally:
        call.cancel()
        del call  # Its error's traceback has this frame, and that cycle would keep `request`.


async def call_member(
    transport: Transport,
    member: str,
    request: Request[ResultT],
    *,
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    affinity: str | None = None,
) -> ResultT:
    """Send the idempotent `request` to any node of `member`. `timeout_seconds` applies per node."""
    return await hedge(
        transport,
        transport.rank_nodes(member, affinity),
        lambda node: transport.call(node, request, timeout_seconds),
    )


def rank_from_node(transport: Transport, first: NodeId) -> list[NodeId]:
    """Return the nodes of a member, starting with one that is known to hold relevant state."""
    try:
        return sorted(transport.rank_nodes(first.member), key=first.__ne__)
    except NotFoundError:  # The member has left the roster, which a call reports as retryable.
        return [first]


async def call_from_node(
    transport: Transport,
    first: NodeId,
    request: Request[ResultT],
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
) -> ResultT:
    """Like `call_member`, in the order of `rank_from_node`."""
    return await hedge(
        transport,
        rank_from_node(transport, first),
        lambda node: transport.call(node, request, timeout_seconds),
    )

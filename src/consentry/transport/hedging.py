"""Runs an operation on one of several equivalent nodes, and moves on from a silent one."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from typing import Generic, TypeVar

from consentry.model.errors import NotFoundError, UnavailableError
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

NodeWatch = Callable[[NodeId], Awaitable[object]]


class _Hedge(Generic[ResultT]):
    def __init__(
        self,
        transport: Transport,
        nodes: Sequence[NodeId],
        operation: Callable[[NodeId], Awaitable[ResultT]],
        wait_until_stalled: NodeWatch | None,
        silence_seconds_min: float,
    ) -> None:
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
        suspicion = confirm_silence(
            partial(self._transport.wait_until_suspected, node),
            partial(self._transport.is_suspected, node),
            self._claim_silence_seconds,
        )
        if self._wait_until_stalled is None:
            await suspicion
        else:
            await wait_for_first([suspicion, self._wait_until_stalled(node)])
        self._watch = self._watched_node = None
        self._silence_seconds_min = 0.0  # Several nodes may share the fault.
        self.start_next_node()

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
) -> ResultT:
    """Run `operation` on `nodes[0]`, and on each next node once the previous fails or is silent.

    A node also counts as silent while it reports that it is impaired, and once `wait_until_stalled`
    returns for it. The first silence must last for `silence_seconds_min`.

    An operation on a silent node keeps running. The first result, or the first error other than
    `UnavailableError`, cancels the other operations without waiting for them. While only silent
    nodes have not failed, the others are retried. Once every node has failed, the last
    `UnavailableError` is raised.
    """
    if not nodes:
        raise UnavailableError("there is no node to call")
    transport.hedge_budget.record_operation()
    state = _Hedge(transport, nodes, operation, wait_until_stalled, silence_seconds_min)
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

"""Assigns the partitions of a run to the escrow's nodes, and moves those of a node that fails."""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any

from consentry.consent.attempts import MemberUnavailableError
from consentry.consent.resources import Resources
from consentry.escrow.failure_detection import watch_busy_node
from consentry.escrow.objects import PartialOutput
from consentry.model.errors import DiskWriteError, UnavailableError
from consentry.model.identity import NodeId
from consentry.model.tasks import wait_for_first

_PARTITIONS_PER_NODE = 2  # One is staged while the other is computed

_logger = logging.getLogger(__name__)

_Assignments = dict[asyncio.Task[PartialOutput], tuple[NodeId, int]]


class PartitionSchedule:
    """A node takes the next partition when it finishes one, so a hot key delays only its own."""

    def __init__(
        self,
        resources: Resources,
        count: int,
        request_output: Callable[[NodeId, int], Coroutine[Any, Any, PartialOutput]],
    ) -> None:
        self._resources = resources
        self._count = count
        self._request_output = request_output
        self._nodes = resources.transport.rank_nodes(resources.member)
        self._pending = list(range(count))
        self._outputs: dict[int, PartialOutput] = {}
        self._errors: dict[NodeId, UnavailableError] = {}  # These nodes get no more partitions
        # A call to a silent node outlives its watch: after a pause, it beats the repetition.
        self._calls: _Assignments = {}
        self._watches: _Assignments = {}

    async def collect_outputs(self) -> list[PartialOutput]:
        try:
            while len(self._outputs) < self._count:
                self._assign_partitions()
                if not self._watches:
                    raise max(self._errors.values(), key=_rank_error)
                tasks = [*self._calls, *self._watches]
                await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                self._accept_outputs()
                self._accept_failures()
        finally:
            for task in (*self._calls, *self._watches):
                task.cancel()
        return [self._outputs[index] for index in sorted(self._outputs)]

    def _assign_partitions(self) -> None:
        nodes = [node for node in self._nodes if node not in self._errors]
        while self._pending and nodes:
            loads = Counter(node for node, _ in self._watches.values())
            node = min(nodes, key=loads.__getitem__)
            if loads[node] >= _PARTITIONS_PER_NODE:
                return
            # A successor of this node then finds each partition where it is running.
            own = [index for index in self._pending if index % len(self._nodes) == node.index]
            index = own[0] if own else self._pending[-1]
            self._pending.remove(index)
            call = self._resources.tasks.start(self._request_output(node, index))
            watch = self._resources.tasks.start(self._watch_call(node, call))
            self._calls[call] = self._watches[watch] = node, index

    async def _watch_call(self, node: NodeId, call: asyncio.Task[PartialOutput]) -> PartialOutput:
        watch = watch_busy_node(self._resources.transport, node)
        return await wait_for_first([asyncio.shield(call), watch])

    def _accept_outputs(self) -> None:
        for call in [call for call in self._calls if call.done()]:
            node, index = self._calls.pop(call)
            if call.exception() is None:
                self._outputs.setdefault(index, call.result())
                self._errors.pop(node, None)
        self._pending = [index for index in self._pending if index not in self._outputs]

    def _accept_failures(self) -> None:
        for watch in [watch for watch in self._watches if watch.done()]:
            node, index = self._watches.pop(watch)
            try:
                watch.result()
            except UnavailableError as error:
                _logger.warning(
                    "partition %d of %d failed on %s: %s", index + 1, self._count, node, error
                )
                self._errors[node] = error
                if index not in self._outputs:
                    self._pending.append(index)


def _rank_error(error: UnavailableError) -> tuple[bool, bool]:
    """Prefer the errors on which the driver acts: it stops retrying, or names the member."""
    return isinstance(error, DiskWriteError), isinstance(error, MemberUnavailableError)

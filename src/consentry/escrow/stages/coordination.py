"""Starts the tasks of a run on the escrow's nodes, and moves those of a node that fails."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from consentry.consent.resources.data import EngineResources
from consentry.consent.resources.peers import PeerResources
from consentry.escrow.attempts import Execution
from consentry.escrow.messages import EXECUTION_TIMEOUT_SECONDS, ExecuteRun
from consentry.escrow.stages.balancing import Balancer
from consentry.escrow.stages.layout import ExecutionLayout, list_saving_inputs
from consentry.escrow.stages.messages import (
    CancelTask,
    DeleteOutputs,
    EndSession,
    JoinReply,
    JoinRun,
    Location,
    RenewSession,
    RunTask,
    Task,
    TaskOutput,
)
from consentry.escrow.stages.scheduler import Scheduler
from consentry.escrow.stages.session import Session
from consentry.escrow.stages.sessions import Sessions
from consentry.escrow.stages.shuffle_blocks import LostInputError
from consentry.model.errors import OverloadedError, UnavailableError
from consentry.model.identity import NodeId
from consentry.protocol.merging import verify_inputs
from consentry.runtime.tasks import gather_or_cancel, retry_while_overloaded, wait_for_first
from consentry.runtime.timings import enter_phase
from consentry.transport.hedging import call_until_unreachable
from consentry.wire.saved_steps import StepPiece
from consentry.workers.interface import StagedInput

# The run goes ahead without a node that is silent for the sum of these.
_JOIN_WATCH_DELAY_SECONDS, _JOIN_SILENCE_SECONDS = 0.25, 1.2
_RENEWAL_INTERVAL_SECONDS = 0.5
_RENEWAL_WATCH_DELAY_SECONDS = 1.5
_IMPAIRED_RENEWAL_COUNT_MAX = 4
_OVERDUE_CHECK_SECONDS = 0.2

_logger = logging.getLogger(__name__)


async def run_tasks(
    resources: EngineResources,
    sessions: Sessions,
    execution: Execution,
    request: ExecuteRun,
    layout: ExecutionLayout,
    staged_inputs: Sequence[StagedInput],
) -> tuple[list[StagedInput], dict[str, tuple[StepPiece, ...]]]:
    """Run what the graph's result reads. Return its inputs, on this node, and the saved pieces."""
    node_indexes = {member: node.index for member, node in execution.held.approvers.items()}
    run = replace(request, snapshots=layout.snapshots, node_indexes=node_indexes, delegation=None)
    nodes = sorted(resources.transport.rank_nodes(resources.member), key=lambda node: node.index)

    async def join_node(node: NodeId) -> JoinReply | None:
        # If this node worked for an earlier coordinating node, that session has its outputs.
        if node == local_session.location.node and not sessions.has_lease(layout):
            return JoinReply(local_session.location, ())
        if resources.transport.is_suspected(node) and resources.transport.are_unreachable([node]):
            return None
        if node != local_session.location.node and resources.engine.is_path_stalled(node):
            return None
        try:
            return await call_until_unreachable(
                resources.transport,
                node,
                JoinRun(run, layout),
                _JOIN_WATCH_DELAY_SECONDS,
                _JOIN_SILENCE_SECONDS,
            )
        except UnavailableError as error:
            _logger.warning("omitting %s: %s", node, error, extra={"run_id": layout.run_id})
            return None

    async with sessions.open_session(execution, layout, staged_inputs) as local_session:
        replies = [JoinReply(local_session.location, ())]
        if layout.bucket_count > 1:
            replies = [reply for reply in await gather_or_cancel(map(join_node, nodes)) if reply]
        coordinator = _Coordinator(resources, layout, local_session, replies)
        outputs = await wait_for_first(
            [coordinator.collect_final_outputs(), sessions.watch_approvers(execution)]
        )
        items = layout.graph.result.inputs
        inputs = await local_session.collect_inputs(items, outputs[: len(items)], (), [])
        return inputs, _collect_step_pieces(layout, outputs[len(items) :])


def _collect_step_pieces(
    layout: ExecutionLayout, outputs: Sequence[Sequence[TaskOutput]]
) -> dict[str, tuple[StepPiece, ...]]:
    """Return the pieces by `Step.name`, once `outputs` are proved to have each row once."""
    expected = [layout.list_producer_buckets(item, ()) for item in list_saving_inputs(layout.graph)]
    verify_inputs(layout.compute_id(), zip(outputs, expected, strict=True))
    return {
        name: tuple(piece for output in items for piece in output.step_pieces[name])
        for items in outputs
        for name in items[0].step_pieces
    }


class _Coordinator:
    def __init__(
        self,
        resources: PeerResources,
        layout: ExecutionLayout,
        local_session: Session,
        replies: Sequence[JoinReply],
    ) -> None:
        self._resources = resources
        self._layout = layout
        self._local_session = local_session
        self._replies = replies
        self._balancer = Balancer(local_session.slot_count, asyncio.get_running_loop().time)
        self._scheduler = Scheduler(
            layout, local_session.location, [reply.location for reply in replies], self._balancer
        )
        self._final_names = {item.source_name for item in layout.graph.result.inputs}
        self._calls: dict[asyncio.Task[TaskOutput], tuple[Location, Task]] = {}
        self._watches: dict[Location, asyncio.Task[None]] = {}

    async def collect_final_outputs(self) -> list[tuple[TaskOutput, ...]]:
        may_resume = False
        try:
            self._adopt_sessions()
            while (outputs := self._scheduler.get_final_inputs()) is None:
                self._start_tasks()
                running = [*self._calls, *self._watches.values()]
                timeout = _OVERDUE_CHECK_SECONDS if self._balancer.has_tasks else None
                await asyncio.wait(running, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
                self._accept_outcomes()
            return outputs
        except UnavailableError:
            may_resume = True  # The run's next attempt takes the sessions over
            raise
        finally:
            for task in (*self._calls, *self._watches.values()):
                task.cancel()
            for location in () if may_resume else self._watches:
                self._resources.send_hint(location.node, EndSession(location.session_id))

    def _adopt_sessions(self) -> None:
        tasks = self._resources.tasks
        for reply in self._replies:
            if (location := reply.location) != self._local_session.location:
                self._watches[location] = tasks.start(self._renew_session(location))
            for output in reply.outputs:
                if output.name not in self._final_names:
                    self._scheduler.add_output(output)
                else:
                    task = Task(output.name, output.buckets)
                    self._scheduler.start_task(location, task)
                    self._calls[tasks.start(self._local_session.store.copy_output(output))] = (
                        location,
                        task,
                    )
            for task in reply.tasks:
                self._scheduler.start_task(location, task)
                self._calls[tasks.start(self._run_task(location, task))] = location, task

    async def _renew_session(self, location: Location) -> None:
        """Raise `UnavailableError` once the session has ended, or its node is silent or slow."""
        transport, request = self._resources.transport, RenewSession(location.session_id)
        impaired_count = 0
        while impaired_count < _IMPAIRED_RENEWAL_COUNT_MAX:
            await asyncio.sleep(_RENEWAL_INTERVAL_SECONDS)
            with suppress(OverloadedError):
                await call_until_unreachable(
                    transport, location.node, request, _RENEWAL_WATCH_DELAY_SECONDS
                )
            impaired_count = impaired_count + 1 if transport.is_suspected(location.node) else 0
        raise UnavailableError(f"{location.node} reports that it is impaired")

    def _start_tasks(self) -> None:
        for location, task in self._scheduler.start_tasks():
            call = self._resources.tasks.start(self._run_task(location, task))
            self._calls[call] = location, task
        spent: defaultdict[Location, list[str]] = defaultdict(list)
        for output in self._scheduler.take_spent_outputs():
            spent[output.location].append(output.output_id)
        for output_id in spent.pop(self._local_session.location, ()):
            self._local_session.store.delete_output(output_id)
        for location, output_ids in spent.items():
            request = DeleteOutputs(location.session_id, tuple(output_ids))
            self._resources.send_hint(location.node, request)
        is_loading = any(not self._layout.find_stage(task.name) for _, task in self._calls.values())
        enter_phase("transfer" if is_loading else "compute")

    async def _run_task(self, location: Location, task: Task) -> TaskOutput:
        """A full queue delays the task. Moving it would discard the outputs of a healthy node."""
        request_task = partial(self._request_task, location, task)
        return await retry_while_overloaded(
            self._resources.environment.random, request_task, math.inf
        )

    async def _request_task(self, location: Location, task: Task) -> TaskOutput:
        if location == self._local_session.location:
            return await self._local_session.run_task(task)
        transport, request = self._resources.transport, RunTask(location.session_id, task)
        reply = await call_until_unreachable(
            transport, location.node, request, EXECUTION_TIMEOUT_SECONDS
        )
        if reply.output is None:  # That node has logged the cause.
            source = reply.lost_location and reply.lost_location.node
            message = f"{location.node} cannot fetch an input from {source}"
            raise LostInputError(message, reply.lost_location)
        if task.name in self._final_names:  # From here on, the loss of its node costs nothing
            return await self._local_session.store.copy_output(reply.output)
        return reply.output

    def _accept_outcomes(self) -> None:
        failures: dict[Location | None, BaseException | None] = {}
        for call in [call for call in self._calls if call.done()]:
            if call not in self._calls:  # Another copy of its task has been accepted
                continue
            (location, task), output = self._calls.pop(call), None
            try:
                output = call.result()
            except LostInputError as error:
                # The run cannot do without this node, so it does without one that cannot reach it.
                is_local = error.location == self._local_session.location
                failures[location if is_local else error.location] = error
            except UnavailableError as error:
                if location == self._local_session.location:
                    raise
                failures[location] = error
            if output is None:
                self._scheduler.fail_task(location, task)
            else:
                for assignment in self._scheduler.end_task(location, task, output):
                    self._cancel_task(*assignment)
        failures |= {key: watch.exception() for key, watch in self._watches.items() if watch.done()}
        for failed_location, cause in failures.items():
            if failed_location in self._watches:
                self._remove_worker(failed_location, cause)

    def _cancel_task(self, location: Location, task: Task) -> None:
        for call, (other_location, other) in list(self._calls.items()):
            if (other_location, other.name, other.buckets) == (location, task.name, task.buckets):
                call.cancel()
                del self._calls[call]
        if location == self._local_session.location:
            self._local_session.cancel_task(task.name, task.buckets)
        else:
            request = CancelTask(location.session_id, task.name, task.buckets)
            self._resources.send_hint(location.node, request)

    def _remove_worker(self, location: Location, cause: BaseException | None) -> None:
        extra = {"run_id": self._layout.run_id}
        _logger.warning("moving the tasks of %s: %s", location.node, cause, extra=extra)
        self._watches.pop(location).cancel()
        self._resources.send_hint(location.node, EndSession(location.session_id))
        for call in [call for call, item in self._calls.items() if item[0] == location]:
            call.cancel()
            self._scheduler.fail_task(*self._calls.pop(call))
        self._scheduler.remove_worker(location)

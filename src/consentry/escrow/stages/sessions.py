"""Serves a node's sessions: to the node that coordinates each run, and to the run's other nodes."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from typing import NoReturn

from consentry.consent.contracts import Contracts
from consentry.consent.permits.attempts import Attempts
from consentry.consent.resources.data import EngineResources
from consentry.escrow.admission import Admission, format_requester
from consentry.escrow.attempts import AttemptRunner, Execution
from consentry.escrow.cancellations import Cancellations
from consentry.escrow.stages.layout import ExecutionLayout
from consentry.escrow.stages.messages import (
    CancelTask,
    DeleteOutputs,
    EndSession,
    FetchShuffleBlocks,
    JoinReply,
    JoinRun,
    Location,
    RenewSession,
    RunTask,
    TaskReply,
)
from consentry.escrow.stages.session import Session
from consentry.escrow.stages.shuffle_blocks import LostInputError
from consentry.escrow.store.objects import list_origins
from consentry.escrow.store.step_access import StepAccess
from consentry.escrow.store.step_pieces import StepPieces
from consentry.model.errors import UnavailableError
from consentry.model.identity import NodeId
from consentry.protocol.graphs import verify_graph
from consentry.protocol.merging import check_exchange
from consentry.protocol.releasing import are_origins_permitted
from consentry.runtime.tasks import wait_for_first
from consentry.transport.interface import Peer
from consentry.wire.saved_steps import StepUnavailableError
from consentry.workers.interface import OutgoingStream, StagedInput

# A session outlives its coordinating node by this time, so that a successor finds its outputs.
_LEASE_SECONDS = 30.0


@dataclass(eq=False)
class _Lease:
    """A session that another node has asked for. It exists once it has all permits."""

    location: Location
    coordinator: NodeId
    attempt: asyncio.Task[None] = field(init=False)
    is_open: asyncio.Event = field(default_factory=asyncio.Event)
    is_renewed: asyncio.Event = field(default_factory=asyncio.Event)


class Sessions:
    def __init__(
        self,
        resources: EngineResources,
        contracts: Contracts,
        attempts: Attempts,
        admission: Admission,
        cancellations: Cancellations,
        runner: AttemptRunner,
        pieces: StepPieces,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._attempts = attempts
        self._admission = admission
        self._cancellations = cancellations
        self._runner = runner
        self._pieces = pieces
        self._sessions: dict[str, Session] = {}  # By session id
        self._leases: dict[str, _Lease] = {}  # By layout id

    def start(self) -> None:
        transport = self._resources.transport
        transport.register(JoinRun, self._handle_join)
        transport.register(RunTask, self._handle_task)
        transport.register(RenewSession, self._handle_renewal)
        transport.register(DeleteOutputs, self._handle_deletion)
        transport.register(CancelTask, self._handle_cancellation)
        transport.register(EndSession, self._handle_end)
        self._resources.streams.register(FetchShuffleBlocks, self._handle_fetch)

    def has_lease(self, layout: ExecutionLayout) -> bool:
        return layout.compute_id() in self._leases

    async def watch_approvers(self, execution: Execution) -> NoReturn:
        await self._attempts.watch_approvers(execution.held)

    @asynccontextmanager
    async def open_session(
        self,
        execution: Execution,
        layout: ExecutionLayout,
        staged_inputs: Sequence[StagedInput] = (),
        location: Location | None = None,
    ) -> AsyncIterator[Session]:
        location = location or self._create_location()
        access = StepAccess(self._pieces, execution, layout.saved_steps)
        session = Session(
            self._resources,
            self._admission,
            execution,
            layout,
            location,
            access,
            staged_inputs,
        )
        self._sessions[location.session_id] = session
        try:
            with self._pieces.protect_pieces(execution.entry, layout.run_id):
                yield session
        finally:
            del self._sessions[location.session_id]
            await session.close()

    def _create_location(self) -> Location:
        return Location(self._resources.environment.node, self._resources.environment.create_id())

    def _handle_join(self, peer: Peer, request: JoinRun) -> JoinReply:
        layout_id = request.layout.compute_id()
        if (lease := self._leases.get(layout_id)) is None:
            lease = self._leases[layout_id] = _Lease(self._create_location(), peer.node)
            lease.attempt = self._resources.tasks.start(self._run_attempt(request, lease))
            lease.attempt.add_done_callback(lambda _: self._leases.pop(layout_id))
        lease.coordinator = peer.node
        lease.is_renewed.set()
        if (session := self._sessions.get(lease.location.session_id)) is None:
            return JoinReply(lease.location, ())
        outputs = tuple(session.store.outputs.values())
        return JoinReply(lease.location, outputs, tuple(session.running_tasks.values()))

    async def _run_attempt(self, request: JoinRun, lease: _Lease) -> None:
        run = request.run
        entry = self._contracts.verify_contract(run.contract, run.contract.member)
        origins = list_origins(request.layout.saved_steps.values())

        async def hold_session(execution: Execution) -> None:
            if (
                execution.conditions.min_group_size
                != request.layout.constraints.conditions.min_group_size
            ):
                raise UnavailableError("a policy has changed min_group_size during the run")
            if not are_origins_permitted(origins, execution.held.permits):
                raise StepUnavailableError("an approver has withdrawn an origin during the run")
            verify_graph(request.layout.graph, entry.contract.flows, request.layout.constraints)
            async with self.open_session(execution, request.layout, (), lease.location):
                lease.is_open.set()
                await wait_for_first([_wait_for_expiry(lease), self.watch_approvers(execution)])

        with self._admission.create_reservation(format_requester(entry.contract)) as reservation:
            # It waits in no queue: two runs that each wait for the other's node would never end.
            reservation.is_large = True
            async with self._cancellations.watch_run(entry, run.run_id):
                await self._runner.run_attempt(
                    entry, run, hold_session, origin_ids=[item.origin_id for item in origins]
                )

    def _get_lease(self, peer: Peer, session_id: str) -> _Lease:
        for lease in self._leases.values():
            if (lease.location.session_id, lease.coordinator) == (session_id, peer.node):
                return lease
        raise UnavailableError("the session has ended, or another node coordinates it")

    def _get_session(self, session_id: str) -> Session:
        if session_id not in self._sessions:
            raise UnavailableError("the session has ended")
        return self._sessions[session_id]

    async def _handle_task(self, peer: Peer, request: RunTask) -> TaskReply:
        lease = self._get_lease(peer, request.session_id)
        if not lease.is_open.is_set():
            await wait_for_first([lease.is_open.wait(), asyncio.wait([lease.attempt])])
        if lease.attempt.done() and not lease.attempt.cancelled():
            lease.attempt.result()  # Raises an approver's refusal
        try:
            return TaskReply(await self._get_session(request.session_id).run_task(request.task))
        except LostInputError as error:
            return TaskReply(lost_location=error.location)

    def _handle_renewal(self, peer: Peer, request: RenewSession) -> None:
        self._get_lease(peer, request.session_id).is_renewed.set()

    def _handle_deletion(self, peer: Peer, request: DeleteOutputs) -> None:
        self._get_lease(peer, request.session_id)
        for output_id in request.output_ids:
            self._get_session(request.session_id).store.delete_output(output_id)

    def _handle_cancellation(self, peer: Peer, request: CancelTask) -> None:
        self._get_lease(peer, request.session_id)
        self._get_session(request.session_id).cancel_task(request.name, request.buckets)

    def _handle_end(self, peer: Peer, request: EndSession) -> None:
        self._get_lease(peer, request.session_id).attempt.cancel()

    async def _handle_fetch(self, stream: OutgoingStream, request: FetchShuffleBlocks) -> None:
        check_exchange(self._resources.environment.node, stream.peer)
        session = self._get_session(request.session_id)
        await session.store.send_blocks(stream, request.groups, session.priority)


async def _wait_for_expiry(lease: _Lease) -> None:
    with suppress(TimeoutError):
        while True:
            lease.is_renewed.clear()
            async with asyncio.timeout(_LEASE_SECONDS):
                await lease.is_renewed.wait()

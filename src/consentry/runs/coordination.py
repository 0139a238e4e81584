"""Assigns the member's runs to drivers, takes over from silent nodes, and answers waits."""

import asyncio
import logging
from collections import Counter, defaultdict
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from typing import ClassVar

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.approval.changes import ChangeLog
from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.approval.dependencies import (
    find_local_decision,
    find_local_decisions,
    read_decisions,
)
from consentry.consent.contracts import Contracts
from consentry.consent.messages import NotifyChange, Ping, ReportApprovals
from consentry.consent.permits.issued import IssuedPermits
from consentry.consent.resources.data import EngineResources
from consentry.contracts.standing import WINDOW_NAMES
from consentry.escrow.messages import ReportWait
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.errors import (
    NotFoundError,
    OverloadedError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import NodeId
from consentry.runs.driver import Driver, WindowCheck, read_outcome
from consentry.runs.open_runs import RUN_GROUP, OpenRuns
from consentry.runs.polling import ApprovalPoller
from consentry.runs.queue import RunQueue
from consentry.runs.recipient_index import index_run
from consentry.runs.routing import Router
from consentry.runs.running_limit import RunningLimit
from consentry.runs.status import create_status
from consentry.runs.withdrawals import Withdrawals
from consentry.runtime.cache import LruCache
from consentry.runtime.overload import LASTING_SILENCE_SECONDS, get_confirmation_seconds
from consentry.runtime.tasks import retry_while_unavailable
from consentry.transport.hedging import call_member, hedge
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Peer, Request
from consentry.wire.api import WAIT_SECONDS_MAX
from consentry.wire.contract import is_recipient
from consentry.wire.runs import (
    Outcome,
    ResultReference,
    RunRecord,
    get_outcome_key,
    get_requester,
    get_run_key,
)
from consentry.wire.views import RunStatus

RUNNING_COUNT_MAX = 512
OPEN_COUNT_MAX = 10_000  # Including the runs that wait for approval
# Past that count, analysts with fewer open runs than this are admitted, up to twice the count.
OPEN_COUNT_PER_USER_MIN = 100
_TAKEOVER_INTERVAL_SECONDS = 2.0
_TAKEOVER_TIMEOUT_SECONDS = 5.0
_CACHE_SIZE = 1024

_logger = logging.getLogger(__name__)


class RunReport(Struct, frozen=True):
    status: RunStatus
    recipients: tuple[str, ...]
    result: ResultReference | None


class WaitForRun(Request[RunReport], frozen=True):
    """From a recipient's gateway to the requester's member, or to the run's driver."""

    tag = "WaitForRun"
    run_id: str
    user: str
    wait_seconds: float


class TakeOverRuns(Request[None], frozen=True):
    """From a driver that cannot reach `member`. Fails unless the callee can."""

    tag = "TakeOverRuns"
    is_internal: ClassVar[bool] = True
    member: str
    run_ids: tuple[str, ...]


def create_not_recipient_error(member: str, recipient: str) -> RefusedError:
    return RefusedError(
        RefusalReason.NOT_RECIPIENT,
        member,
        f"{recipient} is not a recipient of this run. "
        "Ask the requester for a contract that lists you under recipients.",
    )


def create_report(run: RunRecord, outcome: Outcome) -> RunReport:
    return RunReport(create_status(run, outcome), run.recipients, outcome.result)


def _has_approval_event(report: RunReport) -> bool:
    return any(event.name == "approved" for event in report.status.events)


def hide_parameters(report: RunReport) -> RunReport:
    """A recipient's member need not be an approver, so it learns only a schedule's window."""
    status = report.status
    names = WINDOW_NAMES if status.child_contract_id else ()
    parameters = {name: value for name, value in status.parameters.items() if name in names}
    return replace(report, status=replace(status, parameters=parameters))


@dataclass(frozen=True, slots=True)
class _ActiveRun:
    driver: Driver
    task: asyncio.Task[None]


@dataclass(frozen=True, slots=True)
class RunStatistics:
    """Totals over the runs that this node has driven to an outcome."""

    outcome_counts: Counter[str] = field(default_factory=Counter)  # By "ready" or refusal reason
    phase_seconds: defaultdict[str, float] = field(default_factory=lambda: defaultdict(float))

    def add_run(self, status: RunStatus) -> None:
        self.outcome_counts[str(status.reason or status.state)] += 1
        for phase, seconds in status.timings.items():
            self.phase_seconds[phase] += seconds


class Coordinator:
    def __init__(
        self,
        resources: EngineResources,
        contracts: Contracts,
        router: Router,
        permits: IssuedPermits,
    ) -> None:
        self.statistics = RunStatistics()
        self.on_change: Callable[[set[str]], object] = len  # Receives an approver's `NotifyChange`
        self.check_window: WindowCheck  # `Schedules` sets it
        self._router = router
        self._queue = RunQueue()
        self._running_limit = RunningLimit(RUNNING_COUNT_MAX)
        self._resources = resources
        self._contracts = contracts
        self._permits = permits
        self._active: dict[str, _ActiveRun] = {}
        self._finished: LruCache[str, RunReport] = LruCache(_CACHE_SIZE)
        self._user_run_counts: Counter[str] = Counter()
        self._open_runs = OpenRuns(resources.ledger)
        self._poller = ApprovalPoller(resources)
        self._withdrawals = Withdrawals(resources, contracts, router)

    def start(self) -> None:
        resources = self._resources
        self._open_runs.start()
        self._withdrawals.start()
        ChangeLog(resources).start()
        resources.transport.register(WaitForRun, self._handle_wait)
        resources.transport.register(TakeOverRuns, self._handle_takeover)
        resources.transport.register(NotifyChange, self._handle_change)
        resources.transport.register(ReportApprovals, self._handle_report)
        resources.transport.register(ReportWait, self._handle_wait_report)
        resources.ledger.add_listener(get_outcome_key(""), self._observe_outcome)
        resources.tasks.start(self._monitor_drivers())

    def check_submission(self, user: str) -> None:
        """Raise `OverloadedError` unless this node accepts a new run of `user`."""
        self._queue.check_submission(user)
        user_run_count = self._user_run_counts[user]
        is_light_user = user_run_count < min(OPEN_COUNT_PER_USER_MIN, OPEN_COUNT_MAX)
        if len(self._active) >= OPEN_COUNT_MAX * (2 if is_light_user else 1):
            raise OverloadedError(
                f"this node is already driving {len(self._active)} unfinished runs, "
                f"{user_run_count} of them yours; cancel those that no longer need approval"
            )
        self._running_limit.check_submission(user)

    def drive_run(self, run: RunRecord) -> None:
        if run.run_id not in self._active and self._find_report(run) is None:
            driver = Driver(
                self._resources,
                self._contracts,
                self._router,
                self._queue,
                self._running_limit,
                self._poller,
                run,
                self.check_window,
            )

            async def drive_to_outcome() -> None:
                random = self._resources.environment.random
                await retry_while_unavailable(random, lambda: index_run(self._resources, run))
                self.finish_run(run, await driver.drive_run())

            task = self._resources.tasks.start(drive_to_outcome())
            self._active[run.run_id] = _ActiveRun(driver, task)
            self._user_run_counts[run.user] += 1
            task.add_done_callback(lambda _: self._remove_driver(driver))

    def _remove_driver(self, driver: Driver) -> None:
        del self._active[driver.run.run_id]
        self._user_run_counts[driver.run.user] -= 1
        driver.progress.queue_entry.release()

    def finish_run(self, run: RunRecord, outcome: Outcome) -> RunReport:
        report = create_report(run, outcome)
        if self._finished.get(run.run_id) is None:
            self._finished.put(run.run_id, report)
            if outcome.refusal is not None:
                self._withdraw_run(run, outcome.refusal.reason is RefusalReason.CANCELLED)
            elif (driver := self.get_driver(run.run_id)) is not None and driver.unanswered_nodes:
                self._stop_jobs(run, sorted({node.member for node in driver.unanswered_nodes}))
            if (active := self._active.get(run.run_id)) is not None:
                active.task.cancel()
                status = report.status
                self.statistics.add_run(status)
                _logger.info("run %s", status.reason or status.state, extra={"run_id": run.run_id})
        return report

    def _withdraw_run(self, run: RunRecord, is_cancelled: bool) -> None:
        """Any node can record a cancellation, also one that knows nothing of the run's progress."""
        driver, tasks = self.get_driver(run.run_id), self._resources.tasks
        if is_cancelled or (driver and driver.has_called_escrow):
            # A later driver that has called other escrows notifies them itself.
            is_first = run.gateway_index == self._resources.environment.node.index
            is_known = is_first and not is_cancelled
            escrows = driver.list_called_escrows() if driver and is_known else []
            self._stop_jobs(run, escrows)
        decided_members = list(driver.collector.approvals) if driver else []
        tasks.start(self._withdrawals.withdraw_reviews(run, decided_members))

    def _stop_jobs(self, run: RunRecord, escrows: list[str]) -> None:
        """The sweep of permits stops what these calls miss."""
        self._resources.tasks.start(self._withdrawals.cancel_jobs(run, escrows))
        self._resources.tasks.start(self._permits.stop_executions(run.run_id))

    def get_driver(self, run_id: str) -> Driver | None:
        active = self._active.get(run_id)
        return active.driver if active else None

    async def get_run(self, run_id: str) -> RunRecord:
        if (driver := self.get_driver(run_id)) is not None:
            return driver.run
        record = await self._resources.find_record(get_run_key(run_id))
        if record is None or record.group != RUN_GROUP:
            raise NotFoundError(f"run {run_id!r} does not exist")
        return decode(record.value, RunRecord)

    async def get_report(self, run_id: str, user: str, wait_seconds: float) -> RunReport:
        """Like `wait_for_run`, but never unfinished once some node has reported the outcome."""
        report = await self.wait_for_run(run_id, user, wait_seconds)
        if report.status.is_finished or get_requester(run_id) != self._resources.member:
            return report
        outcome = await read_outcome(self._resources, run_id)
        return report if outcome is None else self.finish_run(await self.get_run(run_id), outcome)

    async def wait_for_run(self, run_id: str, user: str, wait_seconds: float) -> RunReport:
        """Report on a run of any member, once it has finished or after `wait_seconds`."""
        resources = self._resources
        if (report := self._finished.get(run_id)) is not None:
            return report
        wait_seconds = min(wait_seconds, WAIT_SECONDS_MAX)
        request = WaitForRun(run_id, user, wait_seconds)
        timeout_seconds = wait_seconds + DEFAULT_TIMEOUT_SECONDS
        requester = get_requester(run_id)
        if requester not in resources.environment.roster:
            raise NotFoundError(f"run {run_id!r} does not exist")
        if requester != resources.member:
            return await call_member(
                resources.transport, requester, request, timeout_seconds=timeout_seconds
            )
        run = await self.get_run(run_id)
        if run_id in self._active or self._find_report(run) is not None:
            return await self._wait_as_driver(run, wait_seconds)

        async def wait_at_node(node: NodeId) -> RunReport:
            if node == resources.environment.node:
                return await self._wait_as_driver(run, wait_seconds)
            return await resources.transport.call(node, request, timeout_seconds)

        report = await hedge(resources.transport, self._rank_drivers(run), wait_at_node)
        if report.status.is_finished and run_id not in self._active:
            # A local driver is left to `finish_run`, which also stops it.
            self._finished.put(run_id, report)
        return report

    def _find_report(self, run: RunRecord) -> RunReport | None:
        report = self._finished.get(run.run_id)
        if report is None:
            record = self._resources.ledger.get_local(get_outcome_key(run.run_id))
            report = create_report(run, decode(record.value, Outcome)) if record else None
        return report

    def _rank_drivers(self, run: RunRecord) -> list[NodeId]:
        """Return the takeover order, up to and including this node."""
        environment = self._resources.environment
        nodes = environment.roster.get_member(environment.member).node_ids
        nodes = nodes[run.gateway_index :] + nodes[: run.gateway_index]
        return nodes[: nodes.index(environment.node) + 1]

    async def _confirm_takeover(self, run: RunRecord) -> None:
        """Raise if an earlier node in the takeover order answers after all."""
        age_seconds = self._resources.environment.get_time() - run.submitted_at
        timeout_seconds = max(get_confirmation_seconds(age_seconds), LASTING_SILENCE_SECONDS)
        predecessors = self._rank_drivers(run)[:-1]
        answers = [self._is_serving(node, timeout_seconds) for node in predecessors]
        if any(await asyncio.gather(*answers)):
            raise UnavailableError(f"another node drives run {run.run_id}")

    async def _wait_as_driver(self, run: RunRecord, wait_seconds: float) -> RunReport:
        if run.run_id not in self._active and self._find_report(run) is None:
            await self._confirm_takeover(run)
        self.drive_run(run)
        active = self._active.get(run.run_id)
        if active is not None and wait_seconds > 0:
            await asyncio.wait([active.task], timeout=min(wait_seconds, WAIT_SECONDS_MAX))
        if (report := self._find_report(run)) is not None:
            return report
        if active is None or active.task.done():
            raise UnavailableError(f"the driver of run {run.run_id} has stopped")
        return RunReport(active.driver.get_status(), run.recipients, None)

    async def _handle_wait(self, peer: Peer, request: WaitForRun) -> RunReport:
        run = await self.get_run(request.run_id)
        member = self._resources.member
        if peer.member == member:
            return await self._wait_as_driver(run, request.wait_seconds)
        recipient = f"{peer.member}/{request.user}"
        if not is_recipient(recipient, run.recipients):
            raise create_not_recipient_error(member, recipient)
        report = await self.get_report(request.run_id, request.user, request.wait_seconds)
        if not self.is_visible(report, recipient):  # The local replica may lack the decision.
            await self._resources.ledger.read_last([get_decision_prefix(run.public_contract_id)])
        report = hide_parameters(report)
        if self.is_visible(report, recipient):
            return report
        message = report.status.message and f"{member} has not approved the contract"
        return replace(report, status=replace(report.status, title="", message=message))

    def is_visible(self, report: RunReport, recipient: str) -> bool:
        """A title can name a suspect, so it leaves only after the requester's member approves."""
        resources = self._resources
        decision = find_local_decision(resources.ledger, report.status.contract_id)
        return (
            is_recipient(recipient, (resources.member,))
            or _has_approval_event(report)
            or (decision is not None and decision.is_approved)  # A cancellation keeps no events
        )

    async def select_visible_runs(self, runs: list[RunRecord], recipient: str) -> list[RunRecord]:
        """Like `is_visible` for each of `runs`, with at most one majority read and no driver."""
        ledger = self._resources.ledger
        if is_recipient(recipient, (self._resources.member,)):
            return runs
        contract_ids = dict.fromkeys(run.public_contract_id for run in runs)
        decisions = find_local_decisions(ledger, contract_ids)
        decisions |= await read_decisions(ledger, [i for i in contract_ids if i not in decisions])

        def is_approved(run: RunRecord) -> bool:
            if (decision := decisions.get(run.public_contract_id)) is None:
                return False
            if decision.is_approved:
                return True
            report = self._find_report(run)  # A renewal may have ended an earlier approval.
            return report is not None and _has_approval_event(report)

        return list(filter(is_approved, runs))

    def _handle_change(self, peer: Peer, request: NotifyChange) -> None:
        contract_ids = set(request.contract_ids)
        self.on_change(contract_ids)
        for active in self._active.values():
            run = active.driver.run
            if run.contract_id in contract_ids or run.public_contract_id in contract_ids:
                active.driver.collector.notify_change()

    def _handle_report(self, peer: Peer, report: ReportApprovals) -> None:
        if (driver := self.get_driver(report.run_id)) is not None:
            driver.accept_report(peer.member, report)

    def _handle_wait_report(self, peer: Peer, report: ReportWait) -> None:
        if (driver := self.get_driver(report.run_id)) is not None:
            driver.accept_wait(peer.member, report)

    def _observe_outcome(self, record: Record) -> None:
        active = self._active.get(record.key.removeprefix(get_outcome_key("")))
        if active is not None:
            self.finish_run(active.driver.run, decode(record.value, Outcome))

    async def _monitor_drivers(self) -> None:
        """Drive each open run for which every earlier node in its takeover order is silent."""
        while True:
            await self._open_runs.wait_for_run()
            await asyncio.sleep(_TAKEOVER_INTERVAL_SECONDS)
            self._request_takeovers()
            # A run that was not open at the last check will probably finish by itself.
            orders = [
                (runs, self._rank_drivers(next(iter(runs.values())))[:-1])
                for runs in self._open_runs.collect_lasting_runs()
                if not runs.keys() <= self._active.keys()
            ]
            serving = await self._find_serving_nodes([nodes for _, nodes in orders])
            for runs, predecessors in orders:
                if serving.isdisjoint(predecessors):
                    for run in list(runs.values()):
                        self.drive_run(run)

    async def _find_serving_nodes(self, orders: Sequence[Sequence[NodeId]]) -> set[NodeId]:
        """Return a serving node of each of `orders` that has one, usually after a single ping."""
        transport = self._resources.transport
        pings: dict[NodeId, asyncio.Task[bool]] = {}

        async def verify_serving(node: NodeId) -> NodeId:
            if node not in pings:
                pings[node] = self._resources.tasks.start(self._is_serving(node))
            if not await asyncio.shield(pings[node]):
                raise UnavailableError(f"{node} does not serve")
            return node

        # The last one of each order is the node before this one.
        searches = (hedge(transport, nodes[::-1], verify_serving) for nodes in orders)
        outcomes = await asyncio.gather(*searches, return_exceptions=True)
        return {outcome for outcome in outcomes if isinstance(outcome, NodeId)}

    def _request_takeovers(self) -> None:
        """Offer stalled runs to other nodes, which would otherwise see only a healthy driver."""
        run_ids: dict[str, list[str]] = {}
        for run_id, active in self._active.items():
            for member in active.driver.progress.unreachable_members:
                run_ids.setdefault(member, []).append(run_id)
        for member, ids in run_ids.items():
            self._resources.tasks.start(self._request_takeover(TakeOverRuns(member, tuple(ids))))

    async def _request_takeover(self, request: TakeOverRuns) -> None:
        transport, local_node = self._resources.transport, self._resources.environment.node
        try:
            await self._ping_member(request.member)
        except UnavailableError:
            nodes = [node for node in transport.rank_nodes(local_node.member) if node != local_node]
            await hedge(transport, nodes, lambda node: transport.call(node, request))

    async def _handle_takeover(self, peer: Peer, request: TakeOverRuns) -> None:
        await self._ping_member(request.member)
        for run_id in request.run_ids:
            self.drive_run(await self.get_run(run_id))

    async def _ping_member(self, member: str) -> None:
        await call_member(
            self._resources.transport, member, Ping(), timeout_seconds=_TAKEOVER_TIMEOUT_SECONDS
        )

    async def _is_serving(
        self, node: NodeId, timeout_seconds: float = _TAKEOVER_TIMEOUT_SECONDS
    ) -> bool:
        # Not silence detection, whose false alarms under load would duplicate many drivers.
        with suppress(UnavailableError):
            await self._resources.transport.call(node, Ping(), timeout_seconds)
            return not self._resources.transport.is_suspected(node)  # It may be impaired
        return False

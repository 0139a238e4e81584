"""Moves waiting scan tasks to the replicas that have less work. See journal/scan-offloading.md.

The replica returns the task's output, and this node sends it in its own logged stream. So an escrow
sees no difference, and a task that fails at a replica just runs here.
"""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from msgspec import Struct

from consentry.model.errors import ConsentryError
from consentry.model.identity import NodeId
from consentry.model.thresholds import get_thresholds
from consentry.owner.scan.tasks import ScanTask
from consentry.runtime.priority import Priority, PrioritySemaphore
from consentry.runtime.tasks import TaskSet
from consentry.workers.messages import SegmentFile

_POLL_SECONDS = 0.2
_REPORT_LIFETIME_SECONDS = 2.0
_FAILURE_DELAY_SECONDS = 5.0
_WAIT_SECONDS_MIN = 0.05  # A local scanner that is free sooner costs less than the transfer
# A smaller difference between two backlogs is noise, for which both would send tasks in turn.
_LAG_TASK_COUNT, _LAG_SHARE = 2, 0.1
_LAG_REPORT_COUNT_MIN = 4  # The requests of one run reach the replicas at different times.
_TASK_COST_SHARE_MIN = 1 / 16  # Of `scan_task_cost`. A cheaper task costs less than its transfer
_JOIN_KEY_BYTES_MAX = 1 << 20

_logger = logging.getLogger(__name__)


class Backlog(Struct, frozen=True):
    """The cost of the scan tasks that a node has yet to finish, in bytes filtered."""

    small_cost: float = 0.0
    bulk_cost: float = 0.0

    def get_cost(self, is_bulk: bool) -> float:
        """Return the work that delays a task. Bulk tasks use the scanners that others leave."""
        return self.small_cost + is_bulk * self.bulk_cost


class ReplicaClient(Protocol):
    def list_replicas(self) -> Sequence[NodeId]:
        """Return the member's other nodes, without those that are silent or impaired."""

    async def fetch_backlog(self, node: NodeId) -> Backlog: ...

    async def pull_output(
        self, node: NodeId, task: ScanTask, is_bulk: bool, is_compressed: bool
    ) -> SegmentFile: ...


@dataclass(slots=True, eq=False)
class _Replica:
    node: NodeId
    backlog: Backlog = field(default_factory=Backlog)
    reported_at: float = -math.inf
    retry_at: float = 0.0
    unreported_cost: float = 0.0  # Of the tasks that were assigned since `reported_at`
    # By `is_bulk`: the consecutive reports with over half of the tolerated lag
    lag_report_counts: Counter[bool] = field(default_factory=Counter)
    task_count: int = 0  # In progress
    is_polling: bool = False


@dataclass(slots=True, eq=False)
class TaskOffer:
    """A task that waits for a local scanner, and that a replica may take instead."""

    task: ScanTask
    is_bulk: bool
    waiting_task: asyncio.Task[object]
    offered_at: float
    withdraw: Callable[[], None] = lambda: None  # Call this once the task has a scanner
    replica: _Replica | None = None

    @contextlib.contextmanager
    def exit_on_assignment(self) -> Iterator[None]:
        """End the body, which waits for a scanner, without an error once `replica` is set."""
        try:
            yield
        except asyncio.CancelledError:
            if self.replica is None or self.waiting_task.uncancel():
                raise


_QueueKey = tuple[Priority, PrioritySemaphore]


class Offloader:
    """Keeps the replicas' backlogs equal. They then finish together, whatever their speeds."""

    def __init__(self, scanner_count: int) -> None:
        self.client: ReplicaClient | None = None
        self.tasks = TaskSet()
        self.offloaded_count = 0  # Of the tasks whose output a replica has returned
        self._task_count_max = scanner_count // 2 + 1  # In progress at one replica
        self._cost_sources: dict[Callable[[], tuple[float, bool]], None] = {}
        self._offers: dict[_QueueKey, list[TaskOffer]] = {}  # Each in the order of the queue
        self._assigned: dict[TaskOffer, None] = {}
        self._replicas: dict[NodeId, _Replica] = {}
        self._timer: asyncio.TimerHandle | None = None

    def get_backlog(self) -> Backlog:
        costs = [0.0, 0.0]
        for get_cost in self._cost_sources:
            cost, is_bulk = get_cost()
            costs[is_bulk] += cost
        for offer in self._assigned:
            costs[offer.is_bulk] -= offer.task.cost
        return Backlog(*(max(cost, 0.0) for cost in costs))

    @contextlib.contextmanager
    def track_cost(self, get_cost: Callable[[], tuple[float, bool]]) -> Iterator[None]:
        """Add to the backlog. `get_cost` returns the remaining cost, and whether it is bulk."""
        self._cost_sources[get_cost] = None
        self._schedule_poll()
        try:
            yield
        finally:
            del self._cost_sources[get_cost]

    def count_extra_tasks(self, is_bulk: bool) -> int:
        """Return how many more tasks a stream should start, so that replicas can take them."""
        replicas = self._list_reporting_replicas()
        if sum(map(len, self._offers.values())) >= len(replicas) * self._task_count_max:
            return 0
        backlog = self.get_backlog()
        count = sum(_measure_excess_lag(backlog, item, is_bulk) > 0 for item in replicas)
        return count * self._task_count_max

    @contextlib.contextmanager
    def offer_task(
        self,
        task: ScanTask,
        priority: Priority,
        slots: PrioritySemaphore,
        *,
        is_bulk: bool,
        is_local: bool,
    ) -> Iterator[TaskOffer]:
        """The body waits for `slots` at once. With `is_local`, no replica takes the task."""
        waiting_task, key = asyncio.current_task(), (priority, slots)
        assert waiting_task is not None
        offer = TaskOffer(task, is_bulk, waiting_task, asyncio.get_running_loop().time())

        def withdraw_offer() -> None:
            if offer in (offers := self._offers.get(key, [])):
                offers.remove(offer)
                if not offers:
                    del self._offers[key]

        if not is_local and _is_worth_offloading(task):
            offer.withdraw = withdraw_offer
            self._offers.setdefault(key, []).append(offer)
        try:
            yield offer
        finally:
            offer.withdraw()
            if offer.replica is not None:
                offer.replica.task_count -= 1
                del self._assigned[offer]
                asyncio.get_running_loop().call_soon(self._assign_tasks)

    async def pull_output(self, offer: TaskOffer, is_compressed: bool) -> SegmentFile | None:
        """Return None if the replica fails. The local scan then meets any error of the task."""
        replica = offer.replica
        assert self.client is not None
        assert replica is not None
        try:
            data = await self.client.pull_output(
                replica.node, offer.task, offer.is_bulk, is_compressed
            )
        except ConsentryError as error:
            _logger.info("%s did not finish a scan task: %s", replica.node, error.code)
            replica.retry_at = asyncio.get_running_loop().time() + _FAILURE_DELAY_SECONDS
            return None
        self.offloaded_count += 1
        return data

    def _schedule_poll(self) -> None:
        if self._timer is None and self._cost_sources and self.client is not None:
            self._timer = asyncio.get_running_loop().call_later(_POLL_SECONDS, self._poll_replicas)

    def _poll_replicas(self) -> None:
        assert self.client is not None
        self._timer, now = None, asyncio.get_running_loop().time()
        self._schedule_poll()
        if self.get_backlog().get_cost(True) <= _get_tolerated_lag(0):
            return
        self._replicas = {
            node: self._replicas.get(node) or _Replica(node) for node in self.client.list_replicas()
        }
        for replica in self._replicas.values():
            if not replica.is_polling and now >= replica.retry_at:
                replica.is_polling = True
                self.tasks.start(self._poll_replica(self.client, replica))

    async def _poll_replica(self, client: ReplicaClient, replica: _Replica) -> None:
        loop, reported_cost = asyncio.get_running_loop(), replica.unreported_cost
        try:
            replica.backlog = await client.fetch_backlog(replica.node)
        except ConsentryError:
            replica.retry_at = loop.time() + _FAILURE_DELAY_SECONDS
        else:
            if loop.time() > replica.reported_at + _REPORT_LIFETIME_SECONDS:
                replica.lag_report_counts.clear()
            replica.reported_at, backlog = loop.time(), self.get_backlog()
            replica.unreported_cost -= reported_cost
            for is_bulk in (False, True):
                cost = backlog.get_cost(is_bulk)
                lags = cost - replica.backlog.get_cost(is_bulk) > _get_tolerated_lag(cost) / 2
                replica.lag_report_counts[is_bulk] = lags * (replica.lag_report_counts[is_bulk] + 1)
            self._assign_tasks()
        finally:
            replica.is_polling = False

    def _list_reporting_replicas(self) -> list[_Replica]:
        now = asyncio.get_running_loop().time()
        return [
            item
            for item in self._replicas.values()
            if item.retry_at <= now < item.reported_at + _REPORT_LIFETIME_SECONDS
        ]

    def _assign_tasks(self) -> None:
        """Give the tasks of the streams that this node would serve next to the replicas."""
        replicas = self._list_reporting_replicas()
        for is_bulk in (False, True):
            while available := [r for r in replicas if r.task_count < self._task_count_max]:
                backlog = self.get_backlog()
                lags = {item: _measure_excess_lag(backlog, item, is_bulk) for item in available}
                replica = max(lags, key=lags.__getitem__)
                if lags[replica] <= 0 or (offer := self._find_offer(is_bulk)) is None:
                    break
                offer.withdraw()
                offer.replica, self._assigned[offer] = replica, None
                replica.task_count += 1
                replica.unreported_cost += offer.task.cost
                offer.waiting_task.cancel()

    def _find_offer(self, is_bulk: bool) -> TaskOffer | None:
        """A stream's tasks get their slots in order, so its last offer is still in the queue."""
        deadline = asyncio.get_running_loop().time() - _WAIT_SECONDS_MIN
        keys = (
            (priority, slots)
            for (priority, slots), offers in self._offers.items()
            if offers[-1].is_bulk == is_bulk
            and offers[0].offered_at <= deadline
            and slots.has_waiter(priority)
        )
        key = min(keys, key=_get_rank, default=None)
        return None if key is None else self._offers[key][-1]


def _get_rank(key: _QueueKey) -> tuple[float, ...]:
    return key[0].size, key[0].tie_breaker, key[0].arrival_index


def _measure_excess_lag(backlog: Backlog, replica: _Replica, is_bulk: bool) -> float:
    """Return the cost by which `backlog` exceeds that of `replica`, less the tolerated lag."""
    if replica.lag_report_counts[is_bulk] < _LAG_REPORT_COUNT_MIN:
        return 0.0
    cost = backlog.get_cost(is_bulk)
    replica_cost = replica.backlog.get_cost(is_bulk) + replica.unreported_cost
    return cost - replica_cost - _get_tolerated_lag(cost)


def _get_tolerated_lag(cost: float) -> float:
    return _LAG_SHARE * cost + _LAG_TASK_COUNT * get_thresholds().scan_task_cost


def _is_worth_offloading(task: ScanTask) -> bool:
    keys = task.scan.join_keys
    has_few_keys = keys is None or len(keys.data) <= _JOIN_KEY_BYTES_MAX
    return has_few_keys and task.cost >= _TASK_COST_SHARE_MIN * get_thresholds().scan_task_cost

"""Applies the policy's quotas to new runs. No safety property depends on them.

A node first checks a run against its own replica. An admission, a permit or a stream then needs a
reservation at the member's quota node. A member without quotas records and reads nothing.
"""

import asyncio
import math
from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable
from contextlib import suppress
from itertools import islice
from typing import Any, ClassVar

from consentry.consent.approval.decisions import get_decision_prefix
from consentry.consent.approval.policies import Policies
from consentry.consent.contracts import SignedContract
from consentry.consent.notifications import notify_requester
from consentry.consent.permits.open_permits import OpenPermitIndex
from consentry.consent.quota_node import call_quota_node, verify_replica_writable
from consentry.consent.release_reservations import ReleaseReservations, Verdict
from consentry.consent.resources.peers import PeerResources
from consentry.consent.scopes import get_review_prefix
from consentry.ledger.interface import CLOSED_PREFIX, Ledger, Record
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConsentryError,
    OverloadedError,
    PermissionDeniedError,
    RefusalReason,
    RefusedError,
)
from consentry.policy.quotas import Quota, find_quota
from consentry.transport.interface import Peer, Request
from consentry.wire.consent import Attempt
from consentry.wire.contract import Contract
from consentry.wire.records import (
    AUDIT_TOPIC,
    POLICY_PREFIX,
    DecisionRecord,
    ReleaseClosure,
    ReleaseRecord,
    SlotRecord,
    get_sequence_key,
    get_slot_key,
)
from consentry.wire.runs import get_requester
from consentry.wire.views import WaitReason

_ADMISSION_TOPIC = "quota"
_RELEASE_PREFIX = "release/"
_PROPOSALS = "max_proposals_per_hour"
_RELEASED_BYTES = "max_released_bytes_per_day"
_PAGE_SIZE = 250
_RESERVATION_WAIT_SECONDS = 1.0
_PERMIT_SECONDS = 0.15
_OFFER_SECONDS = 0.05
_WAITING_COUNT_MAX = 10_000  # Per requester. A run that is not notified still polls.


class RunningQuotaError(OverloadedError):
    pass


class ReserveAdmission(Request[bool], frozen=True):
    """To the quota node. On success, it counts the run's admission before that is stored."""

    tag = "ReserveAdmission"
    is_internal: ClassVar[bool] = True
    run_id: str
    limit: int


class ReserveRunningSlot(Request[bool], frozen=True):
    """To the quota node. On success, it counts the permit `permit_key` before that is stored."""

    tag = "ReserveRunningSlot"
    is_internal: ClassVar[bool] = True
    permit_key: str
    attempt: Attempt
    limit: int


class ReleaseRunningSlot(Request[None], frozen=True):
    """To the quota node: the ledger has refused the permit `permit_key`."""

    tag = "ReleaseRunningSlot"
    is_internal: ClassVar[bool] = True
    permit_key: str


class ReserveStream(Request[Verdict], frozen=True):
    """To the quota node, which counts `byte_count` until the stream's releases are closed."""

    tag = "ReserveStream"
    is_internal: ClassVar[bool] = True
    run_id: str
    stream_id: str
    byte_count: float
    limit: float
    bytes_max: float  # If the estimate `byte_count` is wrong


def is_scheduled(contract: Contract) -> bool:
    return contract.parent.is_scheduled if contract.parent else contract.schedule is not None


def find_local_quota(ledger: Ledger, policies: Policies, requester: str) -> Quota | None:
    """A node that only sends streams or runs jobs may not have read the latest policy yet."""
    current = policies.get_known_policy(ledger.get_last_local(POLICY_PREFIX))
    return find_quota(current.policy.quotas, requester)


def create_quota_error(member: str, requester: str, name: str, quota: Quota) -> RefusedError:
    return RefusedError(
        RefusalReason.QUOTA_EXCEEDED,
        member,
        f"{requester} has reached its {name} of {getattr(quota, name)} at {member}. "
        f"Start the run again later, or ask an officer of {member}.",
    )


def _get_admission_key(run_id: str, requester: str) -> str:
    return f"{_ADMISSION_TOPIC}/{requester}/{run_id}"


def _get_run_byte_limit(quota: Quota, admission: Record | None) -> float:
    """Return the run's `max_released_bytes_per_day`, which no policy lowers after `admission`."""
    if admission is None:  # No quota matched when the run arrived.
        return math.inf
    limit_type: Any = float | None  # None up to release 0.6.0
    admitted_limit: float | None = decode(admission.value, limit_type)
    return max(quota.get_limit(_RELEASED_BYTES), admitted_limit or 0.0)


class _SlidingSums:
    """By requester, the sum of the amounts of the last `seconds`. Each key counts once."""

    def __init__(self, seconds: float) -> None:
        self.seconds = seconds
        self._amounts: defaultdict[str, dict[str, tuple[float, int, str]]] = defaultdict(dict)
        self._sums: defaultdict[str, int] = defaultdict(int)
        self._run_sums: Counter[str] = Counter()  # By run id

    def add_amount(self, requester: str, record: Record, amount: int, run_id: str = "") -> None:
        if record.key not in self._amounts[requester]:
            self.get_sum(requester, record.time)  # Also bounds the memory
            self._amounts[requester][record.key] = record.time, amount, run_id
            self._sums[requester] += amount
            self._run_sums[run_id] += amount

    def get_sum(self, requester: str, now: float) -> int:
        amounts = self._amounts[requester]
        while amounts and amounts[key := next(iter(amounts))][0] <= now - self.seconds:
            _, amount, run_id = amounts.pop(key)
            self._sums[requester] -= amount
            self._run_sums[run_id] -= amount
            if not self._run_sums[run_id]:
                del self._run_sums[run_id]
        return self._sums[requester]

    def get_run_sum(self, run_id: str) -> int:
        """Return the run's share of the last `get_sum`."""
        return self._run_sums[run_id]

    def has_key(self, requester: str, key: str) -> bool:
        return key in self._amounts[requester]

    def sort_amounts(self) -> None:
        for requester, amounts in self._amounts.items():
            self._amounts[requester] = dict(sorted(amounts.items(), key=lambda item: item[1]))


class Quotas:
    def __init__(
        self, resources: PeerResources, policies: Policies, permits: OpenPermitIndex
    ) -> None:
        self._resources = resources
        self._policies = policies
        self._permits = permits
        self._proposals = _SlidingSums(3600.0)
        self._released_bytes = _SlidingSums(86400.0)
        self._loading: asyncio.Task[None] | None = None
        self._notifier: asyncio.Task[None] | None = None
        self._is_listening = False
        self._waiting_ids: defaultdict[str, dict[str, None]] = defaultdict(dict)  # By requester
        self._streams: defaultdict[str, ReleaseReservations] = defaultdict(ReleaseReservations)
        self._run_check_times: defaultdict[str, float] = defaultdict(float)  # By requester
        self._stream_closed = asyncio.Event()

    def start(self) -> None:
        self._resources.transport.register(ReserveAdmission, self._handle_admission_reservation)
        self._resources.transport.register(ReserveRunningSlot, self._handle_slot_reservation)
        self._resources.transport.register(ReleaseRunningSlot, self._handle_slot_release)
        self._resources.transport.register(ReserveStream, self._handle_stream_reservation)

    async def admit_run(
        self, entry: SignedContract, run_id: str, is_pinned: Callable[[], Awaitable[bool]]
    ) -> WaitReason | None:
        """Count a run that is new to this member, or raise its refusal. A window only waits."""
        resources, requester = self._resources, entry.contract.requester
        if (quota := self._find_quota(requester)) is None:
            return None
        await self._wait_for_usage()
        key = _get_admission_key(run_id, requester)
        earlier_keys = [key, get_review_prefix(entry.contract_id) + run_id]
        if entry.contract.parent is not None:
            earlier_keys.append(get_review_prefix(entry.contract.parent.contract_id) + run_id)
        if (
            any(map(resources.ledger.get_local, earlier_keys))
            or await is_pinned()
            or await self._is_admitted_with_parent(entry)
        ):
            return None
        # A counted run without a local record is appended again, since its append may have failed.
        is_counted = self._proposals.has_key(requester, key)
        if not is_counted and (name := await self._reserve_admission(quota, requester, run_id)):
            if is_scheduled(entry.contract):
                return "quota"
            if await resources.ledger.read(earlier_keys):  # The local replica may lag.
                return None
            raise create_quota_error(resources.member, requester, name, quota)
        byte_limit = float(quota.get_limit(_RELEASED_BYTES))
        record = resources.create_record(key, byte_limit, topic=_ADMISSION_TOPIC)
        resources.charge_records([requester], [record])
        self._observe_admission(record)  # At once, so that concurrent requests count it.
        await resources.ledger.append([record])
        return None

    async def claim_run_id(self, entry: SignedContract, run_id: str, slot: int) -> None:
        """Raise `PermissionDeniedError` if `run_id` was admitted for another contract or slot.

        That run's admission, byte limit and exemptions would otherwise cover this one too.
        """
        resources, requester = self._resources, entry.contract.requester
        if self._find_quota(requester) is None:
            return
        key = _get_admission_key(run_id, requester)
        claim = resources.create_closure(key, (entry.contract_id, slot))
        if (chosen := resources.ledger.get_local(claim.key)) is None:
            resources.charge_records([requester], [claim])
            (chosen,) = await resources.ledger.decide([claim])
        if chosen.value != claim.value:
            raise PermissionDeniedError(
                f"{resources.member} has admitted another run with the id {run_id}; "
                "use a new idempotency key"
            )

    async def _reserve_admission(self, quota: Quota, requester: str, run_id: str) -> str | None:
        """Return the name of the limit that excludes the run, or None if it may be admitted."""
        now = self._resources.environment.get_time()
        for name, usage in (_PROPOSALS, self._proposals), (_RELEASED_BYTES, self._released_bytes):
            if usage.get_sum(requester, now) >= quota.get_limit(name):
                return name
        if quota.max_proposals_per_hour is None:
            return None
        request = ReserveAdmission(run_id, quota.max_proposals_per_hour)
        return None if await call_quota_node(self._resources, request) else _PROPOSALS

    async def _is_admitted_with_parent(self, entry: SignedContract) -> bool:
        """Return whether `entry` is the first child of a contract approved under no quota.

        The approval of a standing contract pins nothing, and without a quota records no admission.
        """
        resources, parent = self._resources, entry.contract.parent
        if parent is None:
            return False
        slot = resources.ledger.get_local(get_slot_key(parent.contract_id, 0))
        if slot is None or decode(slot.value, SlotRecord).child_id != entry.contract_id:
            return False
        return await self.is_approved_without_quota(parent.contract_id, entry.contract.requester)

    async def is_approved_without_quota(self, contract_id: str, requester: str) -> bool:
        """Return whether the policy of the first decision had no quota for `requester`."""
        key = get_sequence_key(get_decision_prefix(contract_id), 0)
        if (record := await self._resources.find_record(key)) is None:
            return False
        version = decode(record.value, DecisionRecord).policy_version
        policy = await self._policies.read_policy_version(version)
        return policy is None or find_quota(policy.quotas, requester) is None

    def delay_run(self, entry: SignedContract, run_id: str) -> WaitReason | None:
        """Under `max_running`, a run waits before it asks for permits, and is notified in turn."""
        if is_scheduled(entry.contract) and self._awaits_bytes(entry.contract.requester, run_id):
            return "quota"
        waiting_ids = self._waiting_ids[entry.contract.requester]
        if self._count_free_slots(entry.contract.requester, run_id) > 0:
            return None
        if len(waiting_ids) < _WAITING_COUNT_MAX:
            waiting_ids[entry.contract_id] = None
        return "quota"

    async def wait_for_other_permits(self) -> None:
        """Call this before a quota fails an attempt.

        The holder cannot return a permit that is still in flight when its attempt ends. That permit
        would occupy a slot at its issuer until the sweep.
        """
        await asyncio.sleep(_PERMIT_SECONDS)

    def limits_running_count(self, requester: str) -> bool:
        quota = self._find_quota(requester)
        return quota is not None and quota.max_running is not None

    def limits_released_bytes(self, requester: str) -> bool:
        quota = self._find_quota(requester)
        return quota is not None and quota.max_released_bytes_per_day is not None

    async def check_window_bytes(self, contract: Contract, attempt: Attempt) -> None:
        """Grant no permit to a window that would get no stream, so that no other owner releases."""
        is_window = attempt.kind == "execution" and is_scheduled(contract)
        if is_window and self._awaits_bytes(contract.requester, attempt.run_id):
            await self.wait_for_other_permits()
            raise RunningQuotaError(f"{contract.requester} is at its quota of {_RELEASED_BYTES}")

    async def reserve_running_slot(self, permit_key: str, attempt: Attempt) -> None:
        """Call this before a permit is stored. Raises `RunningQuotaError` at `max_running`."""
        requester = get_requester(attempt.run_id)
        quota = self._find_quota(requester) if attempt.kind == "execution" else None
        if quota is None or quota.max_running is None:
            return
        request = ReserveRunningSlot(permit_key, attempt, quota.max_running)
        has_slot = self._count_free_slots(requester, attempt.run_id) > 0
        if not (has_slot and await call_quota_node(self._resources, request)):
            await self.wait_for_other_permits()
            raise RunningQuotaError(f"{requester} is at its quota of max_running")

    async def release_running_slot(self, permit_key: str, attempt: Attempt) -> None:
        """Undo `reserve_running_slot` after a refused append. The sweep repairs a failure."""
        self._permits.discard_unstored_permit(permit_key)
        if attempt.kind == "execution" and self.limits_running_count(get_requester(attempt.run_id)):
            with suppress(ConsentryError):
                await call_quota_node(self._resources, ReleaseRunningSlot(permit_key))

    async def reserve_stream(
        self, contract: Contract, run_id: str, stream_id: str, byte_count: float, bytes_max: float
    ) -> None:
        """Wait while open streams may use up the daily bytes, and raise if they have."""
        resources, requester, verdict = self._resources, contract.requester, "wait"
        while verdict == "wait" and self.limits_released_bytes(requester):
            quota = self._find_quota(requester)
            assert quota is not None
            admission = await resources.find_record(_get_admission_key(run_id, requester))
            if (limit := _get_run_byte_limit(quota, admission)) == math.inf:
                return
            request = ReserveStream(run_id, stream_id, byte_count, limit, bytes_max)
            if (verdict := await call_quota_node(resources, request)) == "exhausted":
                await self._policies.get_policy()  # The local replica may lack a higher limit.
                if self._find_quota(requester) != quota:
                    verdict = "wait"
                    continue
                if is_scheduled(contract):  # It then waits in `delay_run`.
                    raise OverloadedError(f"{requester} is at its quota of {_RELEASED_BYTES}")
                raise create_quota_error(resources.member, requester, _RELEASED_BYTES, quota)

    async def _handle_admission_reservation(self, peer: Peer, request: ReserveAdmission) -> bool:
        verify_replica_writable(self._resources)
        await self._wait_for_usage()
        requester, now = get_requester(request.run_id), self._resources.environment.get_time()
        key = _get_admission_key(request.run_id, requester)
        if self._proposals.get_sum(requester, now) < request.limit:
            self._observe_admission(self._resources.create_record(key, None))
        return self._proposals.has_key(requester, key)

    def _handle_slot_reservation(self, peer: Peer, request: ReserveRunningSlot) -> bool:
        verify_replica_writable(self._resources)
        run_id = request.attempt.run_id
        running_ids = self._permits.list_running_ids(get_requester(run_id))
        if run_id not in running_ids and len(running_ids) >= request.limit:
            return False
        if not self._permits.is_closed(request.permit_key):
            self._permits.add_permit(request.permit_key, request.attempt)
        return True

    def _handle_slot_release(self, peer: Peer, request: ReleaseRunningSlot) -> None:
        self._permits.discard_unstored_permit(request.permit_key)

    async def _handle_stream_reservation(self, peer: Peer, request: ReserveStream) -> Verdict:
        verify_replica_writable(self._resources)
        await self._wait_for_usage()
        requester, get_time = get_requester(request.run_id), asyncio.get_running_loop().time
        streams, deadline = self._streams[requester], get_time() + _RESERVATION_WAIT_SECONDS
        if get_time() - self._run_check_times[requester] >= _RESERVATION_WAIT_SECONDS:
            self._run_check_times[requester] = get_time()
            streams.forget_ended_runs(self._permits.list_running_ids(requester), get_time())
        with suppress(TimeoutError):
            async with asyncio.timeout_at(deadline):
                while True:
                    verdict = streams.reserve_stream(
                        request.run_id,
                        request.stream_id,
                        request.byte_count,
                        self._get_released_bytes(requester),
                        request.limit,
                        get_time(),
                        self._released_bytes.get_run_sum(request.run_id),
                        request.bytes_max,
                    )
                    if verdict != "wait":
                        return verdict
                    await self._stream_closed.wait()
        return "wait"

    def _get_released_bytes(self, requester: str) -> int:
        return self._released_bytes.get_sum(requester, self._resources.environment.get_time())

    def _awaits_bytes(self, requester: str, run_id: str) -> bool:
        """Return whether an admitted run would get no stream, since others have used the bytes."""
        if (quota := self._find_quota(requester)) is None:
            return False
        admission = self._resources.ledger.get_local(_get_admission_key(run_id, requester))
        other_bytes = self._get_released_bytes(requester) - self._released_bytes.get_run_sum(run_id)
        is_exhausted = other_bytes >= _get_run_byte_limit(quota, admission)
        return is_exhausted and run_id not in self._permits.list_running_ids(requester)

    def _find_quota(self, requester: str) -> Quota | None:
        return find_local_quota(self._resources.ledger, self._policies, requester)

    def _count_free_slots(self, requester: str, run_id: str = "") -> int:
        quota = self._find_quota(requester)
        if quota is None or quota.max_running is None:
            return _WAITING_COUNT_MAX
        if self._resources.ledger.get_status().storage_error is not None:
            return 1  # The local replica keeps closed permits open, so only the quota node decides.
        run_ids = self._permits.list_running_ids(requester)
        return 1 if run_id in run_ids else quota.max_running - len(run_ids)

    async def _wait_for_usage(self) -> None:
        if self._loading is None or (self._loading.done() and self._loading.exception()):
            self._loading = self._resources.tasks.start(self._load_usage())
        await asyncio.shield(self._loading)

    async def _load_usage(self) -> None:
        """Follow new records, and read the earlier ones, also from before the policy had quotas."""
        ledger = self._resources.ledger
        if not self._is_listening:
            self._is_listening = True
            ledger.add_listener(f"{_ADMISSION_TOPIC}/", self._observe_admission)
            ledger.add_listener(CLOSED_PREFIX + _RELEASE_PREFIX, self._observe_closure)
            ledger.add_listener(f"{CLOSED_PREFIX}permit/", self._start_notifications)
        now = self._resources.environment.get_time()
        cursor = now - self._proposals.seconds, ""
        async for page in self._resources.iter_pages(_ADMISSION_TOPIC, cursor=cursor):
            for record in page:
                self._observe_admission(record)
        cursor = now - self._released_bytes.seconds, ""
        while page := await ledger.list_records(
            AUDIT_TOPIC, key_prefix=_RELEASE_PREFIX, cursor=cursor, limit=_PAGE_SIZE
        ):
            for record in page:
                if (closure := ledger.get_local(CLOSED_PREFIX + record.key)) is not None:
                    self._add_release(record, closure)
            cursor = page[-1].time, page[-1].key
        self._proposals.sort_amounts()
        self._released_bytes.sort_amounts()

    def _observe_admission(self, record: Record) -> None:
        self._proposals.add_amount(record.key.split("/")[1], record, 1)

    def _observe_closure(self, closure: Record) -> None:
        if record := self._resources.ledger.get_local(closure.key.removeprefix(CLOSED_PREFIX)):
            self._add_release(record, closure)

    def _add_release(self, record: Record, closure: Record) -> None:
        release = decode(record.value, ReleaseRecord)
        if release.kind == "release":
            requester = get_requester(release.run_id)
            byte_count = decode(closure.value, ReleaseClosure).byte_count
            self._released_bytes.add_amount(requester, closure, byte_count, release.run_id)
            self._streams[requester].close_stream(release.stream_id or "")
            self._stream_closed.set()
            self._stream_closed.clear()  # The current waiters still wake.

    def _start_notifications(self, _: Record) -> None:
        if any(self._waiting_ids.values()) and (self._notifier is None or self._notifier.done()):
            self._notifier = self._resources.tasks.start(self._notify_waiting())

    async def _notify_waiting(self) -> None:
        """Offer each free slot to one run after another, since a run may wait elsewhere too."""
        while any(list(map(self._offer_slots, self._waiting_ids))):
            await asyncio.sleep(_OFFER_SECONDS)

    def _offer_slots(self, requester: str) -> bool:
        waiting_ids = self._waiting_ids[requester]
        count = max(self._count_free_slots(requester), 0) if waiting_ids else 0
        if contract_ids := list(islice(waiting_ids, count)):
            notify_requester(self._resources, requester, contract_ids)
            for contract_id in contract_ids:
                del waiting_ids[contract_id]
        return bool(contract_ids)

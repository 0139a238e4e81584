"""Officers' revocations and reinstatements, and their statuses."""

import asyncio
import re
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import asdict, replace

from consentry.consent.invalidation.coverage import Coverage, CoverageReport
from consentry.consent.invalidation.holdings import Holdings
from consentry.consent.invalidation.invalidator import Invalidation, Invalidator
from consentry.consent.outbox import create_notifications
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.rollback.older_attempts import OlderAttempts
from consentry.consent.rollback.witnessed_revocations import (
    create_entry_closures,
    create_entry_records,
)
from consentry.consent.scopes import REVOCATION_GROUP, SCOPE_PREFIX, get_generation
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import decode
from consentry.model.errors import (
    ConflictError,
    InvalidRequestError,
    NotFoundError,
    RevocationPendingError,
    UnavailableError,
)
from consentry.model.identity import User
from consentry.runtime.tasks import gather_or_cancel, retry_while_unavailable
from consentry.wire.audit_export import Acknowledgment
from consentry.wire.consent import Scope
from consentry.wire.records import (
    AUDIT_TOPIC,
    ScopeGeneration,
    ScopeRecord,
    get_scope_prefix,
)
from consentry.wire.views import RevocationPreview, RevocationStatus

_SCOPE_TOPIC = "scope"
_RESUME_DELAY_SECONDS = 1.0
# On busy nodes, the delay grows by the duration of this many ledger rounds, up to the maximum.
_RESUME_DELAY_ROUND_COUNT = 16
_RESUME_EXTRA_SECONDS_MAX = 4.0
# Another node's release may be in flight during the read of the audit trail.
_CLOCK_SKEW_SECONDS = 5.0
_RESULT_RETENTION_SECONDS = 60.0  # For a client whose request ends between two of its calls


@dataclass(slots=True)
class _Request:
    """An officer's request, which outlives the calls that wait for it."""

    task: asyncio.Task[RevocationStatus] = field(init=False)
    record: Record | None = None  # Set once the revocation is decided
    invalidation: Invalidation | None = None  # Set once the request's generation is confirmed


class Revocations:
    def __init__(
        self,
        resources: LedgerResources,
        invalidator: Invalidator,
        holdings: Holdings,
        coverage: Coverage,
        older_attempts: OlderAttempts,
    ) -> None:
        self._resources = resources
        self._invalidator = invalidator
        self._holdings = holdings
        self._coverage = coverage
        self._older_attempts = older_attempts
        self._requests: dict[object, _Request] = {}  # By arguments and idempotency key

    def start(self) -> None:
        ledger = self._resources.ledger
        ledger.add_listener(SCOPE_PREFIX, self._schedule_resumption)
        for record in ledger.list_open_local(REVOCATION_GROUP):
            self._schedule_resumption(record)

    async def revoke(
        self,
        user: User,
        scope: Scope,
        reason: str = "",
        timeout_seconds: float = 30.0,
        idempotency_key: str | None = None,
        *,
        is_in_advance: bool = False,
        outcome: RequestOutcome = UNRECORDED,
    ) -> RevocationStatus:
        """Return once acknowledged. On a timeout the revocation continues in the background.

        A call joins the request with its `idempotency_key`, until one call has returned the result.
        A scope that matches nothing raises `NotFoundError`, unless `is_in_advance` is set.
        """
        user.require_role("officer")
        scope = _normalize_scope(scope)
        # A client repeats its call while it waits. Starting again would repeat every ledger round.
        key = user.name, scope, reason, is_in_advance, idempotency_key or object()
        if (request := self._requests.get(key)) is None:
            request = self._start_request(user, scope, reason, is_in_advance, outcome)
            self._requests[key] = request
            request.task.add_done_callback(lambda _: self._schedule_removal(key, request))
        await asyncio.wait([request.task], timeout=timeout_seconds)
        if request.task.done():
            self._remove_request(key, request)
            return request.task.result()
        member = self._resources.member
        waiting_for, reasons = self._invalidator.describe_wait(request.invalidation)
        if not waiting_for:
            is_recorded = bool(request.invalidation and request.invalidation.closer)
            record_name = "its acknowledgment" if is_recorded else "the revocation"
            reason = f"{member} has not stored {record_name} on a majority of its nodes"
            raise RevocationPendingError(is_recorded, (member,), (reason,))
        raise RevocationPendingError(True, waiting_for, reasons)

    def _schedule_removal(self, key: object, request: _Request) -> None:
        if request.task.cancelled() or request.task.exception() is not None:
            self._remove_request(key, request)
        else:
            request.invalidation = None  # Frees its permits
            loop = asyncio.get_running_loop()
            loop.call_later(_RESULT_RETENTION_SECONDS, self._remove_request, key, request)

    def _remove_request(self, key: object, request: _Request) -> None:
        if self._requests.get(key) is request:
            del self._requests[key]

    def _start_request(
        self, user: User, scope: Scope, reason: str, is_in_advance: bool, outcome: RequestOutcome
    ) -> _Request:
        resources, request = self._resources, _Request()

        async def create_revocation() -> Record:
            check = self._coverage.check_scope(scope, is_in_advance=is_in_advance)
            _, (target, last_record) = await asyncio.gather(check, self._read_scope(scope))
            repetition_count = 0
            if last_record is not None and last_record.key == target.revocation_key:
                # Its key follows that of any reinstatement that is based on the last revocation.
                target = ScopeGeneration(scope, target.generation + 1)
                repetition_count = decode(last_record.value, ScopeRecord).repetition_count + 1
            value = ScopeRecord(target, user.name, reason, repetition_count)
            return self._create_record(target.revocation_key, value, REVOCATION_GROUP)

        async def record_and_wait() -> RevocationStatus:
            if request.record is None:
                with resources.ledger.expedite_operations():
                    request.record = await outcome.commit_record(
                        resources.ledger, create_revocation
                    )
            record = request.record
            is_acknowledged = await self._is_acknowledged(record)  # By another copy of the request
            request.invalidation = invalidation = None if is_acknowledged else self._resume(record)
            value = decode(record.value, ScopeRecord)
            first = ScopeGeneration(scope, value.target.generation - value.repetition_count)
            report = CoverageReport(resources, self._coverage, first)
            if invalidation is not None:
                await asyncio.shield(invalidation.task)
            status = await self._describe(record)
            outcome.close_intents()  # The call that returns `status` may have another `outcome`.
            if (covered := await report.wait_for_result()) is None:
                return status
            permit_count = invalidation.permit_count if invalidation else 0
            return replace(status, covered=replace(covered, open_permit_count=permit_count))

        request.task = resources.tasks.start(
            retry_while_unavailable(resources.environment.random, record_and_wait)
        )
        return request

    async def _is_acknowledged(self, record: Record) -> bool:
        """Return whether a majority has an acknowledgment of `record` that no restore has voided.

        Returns False without a ledger round if the local replica has none.
        """
        ledger, key = self._resources.ledger, CLOSED_PREFIX + record.key
        if ledger.get_local(key) is None:
            return False
        with ledger.expedite_operations():
            await ledger.read([key])  # This writes back a record that only a minority has.
            return not await self._older_attempts.list_unconfirmed_since(record.key)

    async def reinstate(
        self,
        user: User,
        scope: Scope,
        generation: int | None = None,
        outcome: RequestOutcome = UNRECORDED,
    ) -> RevocationStatus:
        """Start a new generation, unless the revoked one differs from `generation`."""
        user.require_role("officer")
        scope = _normalize_scope(scope)

        async def create_reinstatement() -> Record:
            current, record = await self._read_scope(scope)
            if record is None:
                raise ConflictError(f"{scope} is not revoked")
            if record.key != current.revocation_key or generation not in (None, current.generation):
                return record
            target = ScopeGeneration(scope, current.generation + 1)
            return self._create_record(target.reinstatement_key, ScopeRecord(target, user.name))

        record = await outcome.commit_record(self._resources.ledger, create_reinstatement)
        current = decode(record.value, ScopeRecord).target
        closures = await create_entry_closures(self._resources, current)
        await self._resources.ledger.append([record, *closures])
        return await self._describe(record)

    async def get_status(self, user: User, scope: Scope) -> RevocationStatus:
        user.require_role("officer", "auditor")
        _, record = await self._read_scope(_normalize_scope(scope))
        if record is None and scope.fold_case() != scope:  # Reinstated by a release up to 0.4.0
            _, record = await self._read_scope(scope)
        if record is None:
            raise NotFoundError(f"{scope} has never been revoked")
        status = await self._describe(record)
        if status.state == "recorded" and (earlier := await self._find_acknowledgment(record)):
            return replace(earlier, generation=status.generation)  # A reinstatement must name it.
        return status

    async def _find_acknowledgment(self, record: Record) -> RevocationStatus | None:
        """Return the status of an acknowledged revocation that `record` only repeats."""
        resources, value = self._resources, decode(record.value, ScopeRecord)
        target = value.target
        for _ in range(value.repetition_count):
            # A reinstatement that raced with the repetition may have allowed new permits.
            if await resources.find_decided_record(target.reinstatement_key) is not None:
                break
            target = ScopeGeneration(target.scope, target.generation - 1)
            keys = [target.revocation_key, CLOSED_PREFIX + target.revocation_key]
            if len(records := await resources.ledger.read(keys)) == len(keys):
                status = await self._describe(records[target.revocation_key])
                return status if status.state == "acknowledged" else None
        return None

    async def list_revocations(self, user: User) -> list[RevocationStatus]:
        """Return the state of every scope that was revoked, the latest acknowledgment first.

        An unacknowledged revocation is listed even if its scope has been reinstated since.
        """
        user.require_role("officer", "auditor")
        open_records = await self._resources.ledger.list_open(REVOCATION_GROUP)
        statuses: dict[Scope, RevocationStatus] = {}

        async def add_statuses(records: list[Record]) -> None:
            stored_scopes = (decode(record.value, ScopeRecord).target.scope for record in records)
            scopes = {s.fold_case(): s for s in stored_scopes if s.fold_case() not in statuses}
            reads = (self.get_status(user, scope) for scope in scopes.values())
            statuses.update(zip(scopes, await gather_or_cancel(reads), strict=True))

        async for page in self._resources.iter_pages(_SCOPE_TOPIC, is_descending=True):
            await add_statuses(page)
        await add_statuses(open_records)
        superseded = [
            status
            for status in await gather_or_cancel(map(self._describe, open_records))
            if (status.state, statuses[status.scope.fold_case()].state)
            == ("recorded", "reinstated")
        ]
        return [*statuses.values(), *superseded]

    async def preview(self, user: User, scope: Scope) -> RevocationPreview:
        user.require_role("officer", "auditor")
        target, _ = await self._read_scope(_normalize_scope(scope))
        permit_count = await self._invalidator.count_open_permits(target.dependency)
        return await self._coverage.describe_coverage(target, permit_count)

    async def _read_scope(self, scope: Scope) -> tuple[ScopeGeneration, Record | None]:
        prefix = get_scope_prefix(scope)
        record = (await self._resources.ledger.read_last([prefix])).get(prefix)
        return get_generation(scope, record)[0], record

    def _create_record(self, key: str, value: ScopeRecord, group: str = "") -> Record:
        scope = value.target.scope
        subject = scope.name if scope.kind == "contract" else ""
        return self._resources.create_record(
            key, value, group=group, topic=AUDIT_TOPIC, subject=subject
        )

    async def _describe(self, record: Record) -> RevocationStatus:
        value = decode(record.value, ScopeRecord)
        is_revocation = record.key == value.target.revocation_key
        closure = (
            await self._resources.find_record(CLOSED_PREFIX + record.key) if is_revocation else None
        )
        invalidation = self._resume(record) if is_revocation and closure is None else None
        closer = invalidation.closer if invalidation else None
        waiting_for, reasons = self._invalidator.describe_wait(invalidation)
        # A restore may have lost a later reinstatement, and the permits that followed it.
        if closure and (peers := await self._older_attempts.list_unconfirmed_since(record.key)):
            closure, waiting_for = None, peers
            reasons = (self._older_attempts.describe_wait(peers),)
        return RevocationStatus(
            scope=value.target.scope,
            generation=value.target.generation,
            state="acknowledged" if closure else "recorded" if is_revocation else "reinstated",
            user=value.user,
            reason=value.reason,
            recorded_at=record.time,
            acknowledged_at=closure.time if closure else None,
            open_permit_count=closer.open_count if closer else 0,
            waiting_for=waiting_for,
            wait_reasons=reasons,
        )

    def _schedule_resumption(self, record: Record) -> None:
        async def resume_if_open() -> None:
            resources, key = self._resources, CLOSED_PREFIX + record.key
            turn, get_time = 1 + resources.environment.node.index, asyncio.get_running_loop().time
            await asyncio.sleep(_RESUME_DELAY_SECONDS * turn)
            started_at = get_time()
            if await resources.find_record(key) is not None:
                return
            # If ledger rounds are slow, the coordinator is too, and a second one would add load.
            extra_seconds = _RESUME_DELAY_ROUND_COUNT * (get_time() - started_at)
            await asyncio.sleep(min(extra_seconds, _RESUME_EXTRA_SECONDS_MAX) * turn)
            if await resources.find_record(key) is None:
                task = self._resume(record).task
                await asyncio.wait([task])
                if task.exception() is not None:
                    self._schedule_resumption(record)

        if record.group == REVOCATION_GROUP:
            tasks, random = self._resources.tasks, self._resources.environment.random
            tasks.start(retry_while_unavailable(random, resume_if_open))

    def _resume(self, record: Record) -> Invalidation:
        resources, value = self._resources, decode(record.value, ScopeRecord)
        target, release_time_max = value.target, None

        async def read_release_time_max() -> None:
            """The revocation is stored, so the guard of every later release fails."""
            nonlocal release_time_max
            environment, ledger = resources.environment, resources.ledger
            with suppress(UnavailableError), ledger.expedite_operations():
                last = await ledger.list_records(AUDIT_TOPIC, limit=1, is_descending=True)
                has_peers = len(environment.roster.get_member(resources.member).nodes) > 1
                now = environment.get_time() + (_CLOCK_SKEW_SECONDS if has_peers else 0.0)
                release_time_max = max([now, *(item.time for item in last)])

        def create_acknowledgment() -> list[Record]:
            acknowledgment = Acknowledgment(**asdict(value), release_time_max=release_time_max)
            return [
                resources.create_record(f"index/{record.key}", value, topic=_SCOPE_TOPIC),
                self._create_record(CLOSED_PREFIX + record.key, acknowledgment),
                *self._older_attempts.create_markers(record.key),
                self._holdings.create_pending_deletion(target),
            ]

        async def create_webhook_records() -> list[Record]:
            return await create_notifications(
                resources,
                ("revocation_acknowledged",),
                kind=target.scope.kind,
                name=target.scope.name,
                generation=target.generation,
            )

        async def request_deletions() -> None:
            await asyncio.shield(invalidation.task)
            await self._holdings.request_deletions(target)

        description = f"the revocation of {target.scope}"
        invalidation = Invalidation(
            description,
            [target.dependency],
            [record, *create_entry_records(record)],
            create_acknowledgment,
            create_webhook_records,
            read_release_time_max,
        )
        if (running := self._invalidator.invalidate_dependency(invalidation)) is invalidation:
            resources.tasks.start(request_deletions())
        return running


def _normalize_scope(scope: Scope) -> Scope:
    name = scope.name.strip()
    if scope.kind not in ("purpose", "rule"):
        name = name.lower()
    if scope.kind == "contract" and not re.fullmatch(r"[0-9a-f]{64}", name):
        raise InvalidRequestError(f"contract_id must be 64 hexadecimal digits, got {name[:80]!r}")
    if not 0 < len(name) <= 100:
        raise InvalidRequestError(f"the {scope.kind} name must have 1 to 100 characters")
    return Scope(scope.kind, name).fold_case()

"""Fires one run for each window of the member's schedules. Any node can fire any window.

The id of a window's run derives from the window, and its record is write-once. So two nodes that
fire one window start one run, and a stop takes the record of the next window.
"""

import asyncio
import logging
from bisect import bisect_left
from collections.abc import Awaitable, Callable, Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec import Struct
from msgspec.structs import replace

from consentry.consent.approval.validity import DeliveryPreview
from consentry.consent.contracts import Contracts, SignedContract
from consentry.consent.resources.data import EngineResources
from consentry.consent.rollback.hold import create_void_error
from consentry.contracts.standing import PARENT_REFUSAL_SUFFIX, VALID_SECONDS_MAX, get_windows
from consentry.ledger.intents import Write
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import (
    ConflictError,
    ConsentryError,
    ErrorInfo,
    NotFoundError,
    RefusalReason,
    RefusedError,
    UnavailableError,
)
from consentry.model.identity import User
from consentry.runs.children import draft_child, register_child
from consentry.runs.coordination import Coordinator
from consentry.runs.driver import commit_outcome
from consentry.runs.open_runs import RUN_GROUP
from consentry.runs.refusals import find_contract_refusals, lacks_approval_previews
from consentry.runs.submissions import Submission, Submissions
from consentry.runtime.tasks import Backoff, gather_or_cancel
from consentry.wire.records import AUDIT_TOPIC, EventRecord
from consentry.wire.runs import (
    SCHEDULE_GROUP,
    Outcome,
    RefusedSubmission,
    RunRecord,
    get_outcome_key,
    get_run_key,
    get_schedule_end_key,
    get_schedule_key,
)
from consentry.wire.views import ScheduleInfo, ScheduleState

# Later windows are fired as these finish, so an outage leaves a short queue.
UNFINISHED_RUN_COUNT_MAX = 4
_STANDBY_SECONDS = 2.0  # For each earlier node in the order of takeover
_SLEEP_SECONDS_MAX = 30.0  # The clock may be corrected, and an outcome may arrive unnoticed.
_CHECK_INTERVAL_SECONDS = 60.0  # Per node index. It finds the refusals whose hint was lost.
_IDLE_SECONDS_MIN = 10.0
_SEARCHED_WINDOW_COUNT_MAX = 100  # A listing skips unfinished and cancelled windows among these.
_REQUEST_ID = "schedule"  # All nodes' submissions of a window are copies of one request.
_LOST_ROLE = "its user no longer has the analyst role"
_LOST_ROLE_REFUSAL = f"the schedule has ended, because {_LOST_ROLE}"

_logger = logging.getLogger(__name__)


class _Refusal(Struct, frozen=True):
    """The one field of an `Outcome` that a schedule reads."""

    refusal: ErrorInfo | None = None


@dataclass(slots=True)
class _Schedule:
    parent: SignedContract
    first_run: RunRecord
    ends: range
    fired_count: int = 1  # A lower bound
    changed: asyncio.Event = field(default_factory=asyncio.Event)
    # The keys of the recent `revoked` outcomes, after which the approvers have been asked
    checked_keys: frozenset[str] = frozenset()

    def get_run_id(self, index: int) -> str:
        if index == 0:
            return self.first_run.run_id
        digest = compute_digest(("window", self.parent.contract_id, index))
        return f"{self.parent.contract.requester}.{digest[:24]}"


async def _assume_role(_user: str, _since: float) -> bool:
    return True


class Schedules:
    def __init__(
        self,
        resources: EngineResources,
        contracts: Contracts,
        coordinator: Coordinator,
        submissions: Submissions,
    ) -> None:
        self._resources = resources
        self._contracts = contracts
        self._coordinator = coordinator
        self._submissions = submissions
        self._schedules: dict[str, _Schedule] = {}  # The open ones, by contract id
        self._watchers: dict[str, asyncio.Event] = {}  # By the key of an awaited outcome
        self._stopped_users: set[str] = set()  # They have no window that is left to stop
        # Whether an analyst of some time still is one. The API server, which has tokens, sets it.
        self.is_analyst: Callable[[str, float], Awaitable[bool]] = _assume_role
        coordinator.check_window = self._check_window

    def start(self) -> None:
        ledger = self._resources.ledger
        ledger.add_listener(get_schedule_key(""), self._add_schedule)
        ledger.add_listener(get_schedule_end_key(""), self._observe_end)
        ledger.add_listener(get_outcome_key(""), self._observe_outcome)
        for record in ledger.list_open_local(SCHEDULE_GROUP):
            self._add_schedule(record)
        self._coordinator.on_change = self._observe_change
        interval_seconds = (1 + self._resources.environment.node.index) * _CHECK_INTERVAL_SECONDS
        self._resources.tasks.start_periodic(interval_seconds, self._check_idle_schedules)

    async def list_schedules(
        self, user: User, cursor: tuple[float, str] | None = None, limit: int = 100
    ) -> list[ScheduleInfo]:
        """Return an analyst's own schedules, or the member's, newest first."""
        user.require_role("analyst", "officer", "auditor")
        records = await self._resources.ledger.list_records(
            SCHEDULE_GROUP,
            subject=user.name if user.roles.isdisjoint(("officer", "auditor")) else None,
            cursor=cursor and (cursor[0], get_schedule_key(cursor[1])),
            limit=limit,
            is_descending=True,
        )
        infos = await gather_or_cancel(map(self._describe, records))
        active_ids = [info.contract_id for info in infos if info.state == "active"]
        refusals, silent_members = await self._end_refused(active_ids)
        for index, (record, info) in enumerate(zip(records, infos, strict=True)):
            if (preview := refusals.get(info.contract_id)) and preview.refusal:
                suspended = replace(info, state="suspended", message=preview.refusal.message)
                infos[index] = suspended if preview.is_provisional else await self._describe(record)
            elif info.state == "active":
                infos[index] = self._add_warnings(info, silent_members.get(info.contract_id, ()))
        return infos

    def _add_warnings(self, info: ScheduleInfo, silent_members: Collection[str]) -> ScheduleInfo:
        """The state stays `active`: windows are still fired, and a client of 0.6.0 decodes it."""
        messages = []
        if silent_members:
            members = ", ".join(silent_members)
            messages.append(f"{members} did not confirm that its approval still holds")
        if refusal := self._find_latest_refusal(info):
            messages.append(
                f"its latest finished window that was not cancelled was refused: {refusal.message}"
            )
        return replace(info, message="; ".join(messages), waiting_for=tuple(silent_members))

    def _find_latest_refusal(self, info: ScheduleInfo) -> ErrorInfo | None:
        """Return the refusal of the latest finished window that was not cancelled, if it has one.

        No approver previews a missing input, or what an escrow refuses.
        """
        if (schedule := self._schedules.get(info.contract_id)) is None:
            return None
        for index in reversed(range(info.run_count)[-_SEARCHED_WINDOW_COUNT_MAX:]):
            key = get_outcome_key(schedule.get_run_id(index))
            if (record := self._resources.ledger.get_local(key)) is not None:
                refusal = decode(record.value, _Refusal).refusal
                if refusal is None or refusal.reason is not RefusalReason.CANCELLED:
                    return refusal
        return None

    async def stop_schedule(
        self, user: User, contract_id: str, outcome: RequestOutcome = UNRECORDED
    ) -> ScheduleInfo:
        """Return once no further window can be fired."""

        async def find_schedule() -> Record:
            record = await self._resources.find_record(get_schedule_key(contract_id))
            if record is None:
                member = self._resources.member
                raise NotFoundError(f"{member} has no schedule of contract {contract_id!r}")
            if record.subject != user.name:
                user.require_role("officer")
            return record

        record = await outcome.decide_checks(find_schedule, Record)
        schedule = await self._load_schedule(record)
        await self._end_schedule(schedule, "stopped", f"{user.name} stopped it", user, outcome)
        return await self._describe(record)

    def report_lost_role(self, user: str, end_access: Callable[[float], Awaitable[bool]]) -> None:
        """Call `stop_user_schedules` in the background. Each request of an officer calls this."""
        if user not in self._stopped_users:
            self._resources.tasks.start(self.stop_user_schedules(user, end_access))

    async def stop_user_schedules(
        self, user: str, end_access: Callable[[float], Awaitable[bool]]
    ) -> None:
        """Stop the schedules of `user`, and the last windows of ended ones, unless a token remains.

        `end_access` takes the time of the latest schedule, and returns whether a token remains.
        """
        resources, is_stopped = self._resources, False
        cursor = resources.environment.get_time() - VALID_SECONDS_MAX, ""
        self._stopped_users.add(user)  # First, since a schedule that is added meanwhile removes it
        try:
            pages = resources.iter_pages(SCHEDULE_GROUP, subject=user, cursor=cursor)
            records = [record async for page in pages for record in page]
            if records and await end_access(max(record.time for record in records)):
                return
            for record in records:
                schedule = await self._load_schedule(record)
                if resources.ledger.get_local(CLOSED_PREFIX + record.key) is None:
                    await self._end_schedule(schedule, "stopped", _LOST_ROLE)
                else:
                    await self._cancel_last_windows(schedule, self._count_fired(schedule))
            is_stopped = True
        finally:
            if not is_stopped:
                self._stopped_users.discard(user)

    async def _check_window(self, user: str, since: float) -> None:
        """Refuse a window whose user has left since it was fired, which may be long ago."""
        if not await self.is_analyst(user, since):
            raise RefusedError(RefusalReason.CANCELLED, self._resources.member, _LOST_ROLE_REFUSAL)

    async def _end_refused(
        self, contract_ids: Iterable[str]
    ) -> tuple[dict[str, DeliveryPreview], dict[str, list[str]]]:
        """Call `find_contract_refusals`, and end each schedule with a final refusal."""
        schedules = {key: self._schedules[key] for key in contract_ids if key in self._schedules}
        parents = [schedule.parent for schedule in schedules.values()]
        refusals, silent_members = await find_contract_refusals(self._resources, parents)
        await gather_or_cancel(
            self._end_schedule(schedules[contract_id], "refused", preview.refusal.message)
            for contract_id, preview in refusals.items()
            if preview.refusal and not preview.is_provisional
        )
        return refusals, silent_members

    async def _end_if_revoked(self, schedule: _Schedule, refusals: Iterable[ErrorInfo]) -> None:
        """A revocation may cover only one window: its own contract, or a rule for its values."""
        contract = schedule.parent.contract
        await self._end_refused([schedule.parent.contract_id])
        if not contract.attached_runs:
            return
        # Release 0.6.0 marks the refusal of a standing contract, but not that of an attached run.
        for member, message in {item.member: item.message for item in refusals}.items():
            if member and await lacks_approval_previews(self._resources, member):
                return await self._end_schedule(schedule, "refused", message)

    def _select_idle(self, contract_ids: Iterable[str]) -> list[str]:
        """Return the schedules whose next run will not soon meet an approver's refusal anyway."""
        horizon = self._resources.environment.get_time() + _IDLE_SECONDS_MIN
        return [
            contract_id
            for contract_id in contract_ids
            if (schedule := self._schedules.get(contract_id))
            and schedule.fired_count < len(schedule.ends)
            and schedule.ends[schedule.fired_count] > horizon
        ]

    async def _check_idle_schedules(self) -> None:
        await self._end_refused(self._select_idle(self._schedules))

    def _observe_change(self, contract_ids: Collection[str]) -> None:
        if idle_ids := self._select_idle(sorted(contract_ids)):
            self._resources.tasks.start(self._end_refused(idle_ids))

    async def _describe(self, record: Record) -> ScheduleInfo:
        schedule = await self._load_schedule(record)
        contract_id, contract = schedule.parent.contract_id, schedule.parent.contract
        keys = [get_schedule_end_key(contract_id), CLOSED_PREFIX + record.key]
        stored = await self._resources.ledger.read(keys)
        end = decode(stored[keys[0]].value, EventRecord).details if len(stored) == 2 else {}
        count, terms = self._count_fired(schedule), get_windows(contract).schedule
        # The first window's run is fired at the submission, and waits for its end.
        is_early = self._resources.environment.get_time() < schedule.ends.start
        remaining = () if end else schedule.ends[0 if is_early else count :]
        message = end.get("message", "")
        if end.get("state") == "finished" and await self._has_unfinished_run(schedule, count):
            message += "; a run has not ended yet"
        return ScheduleInfo(
            contract_id=contract_id,
            title=contract.title,
            requester=f"{contract.requester}/{contract.requester_user}",
            created_at=record.time,
            expires_at=contract.expires_at,
            every_seconds=terms.every_seconds,
            window_seconds=terms.window_seconds,
            state=end.get("state", "active"),
            message=message,
            run_count=count,
            latest_run_id=schedule.get_run_id(count - 1),
            next_window_end=remaining[0] if remaining else None,
        )

    async def _has_unfinished_run(self, schedule: _Schedule, fired_count: int) -> bool:
        indexes = range(max(fired_count - UNFINISHED_RUN_COUNT_MAX, 0), fired_count)
        keys = [get_outcome_key(schedule.get_run_id(index)) for index in indexes]
        return len(await self._resources.ledger.read(keys)) < len(keys)

    async def _load_schedule(self, record: Record) -> _Schedule:
        run = decode(record.value, RunRecord)
        parent = await self._contracts.get_contract(run.public_contract_id)
        return _Schedule(parent, run, get_windows(parent.contract).ends[: parent.contract.max_runs])

    def _add_schedule(self, record: Record) -> None:
        async def follow_schedule() -> None:
            contract_id = record.key.removeprefix(get_schedule_key(""))
            backoff = Backoff(self._resources.environment.random, 0.2, _STANDBY_SECONDS)
            while True:
                try:
                    if self._resources.ledger.get_local(CLOSED_PREFIX + record.key) is not None:
                        break
                    if contract_id not in self._schedules:
                        self._schedules[contract_id] = await self._load_schedule(record)
                    await self._advance_schedule(self._schedules[contract_id])
                except ConsentryError as error:
                    _logger.info("schedule %s waits: %s", contract_id, error)
                    await backoff.sleep()
            self._schedules.pop(contract_id, None)

        self._stopped_users.discard(record.subject)
        self._resources.tasks.start(follow_schedule())

    def _observe_end(self, record: Record) -> None:
        if (schedule := self._schedules.get(record.subject)) is not None:
            schedule.changed.set()

    def _observe_outcome(self, record: Record) -> None:
        if (changed := self._watchers.get(record.key)) is not None:
            changed.set()

    def _count_fired(self, schedule: _Schedule) -> int:
        """Return a number of windows that all have a run. The local replica may lack later ones."""

        def is_missing(index: int) -> bool:
            record = self._resources.ledger.get_local(get_run_key(schedule.get_run_id(index)))
            return record is None or record.group != RUN_GROUP

        if schedule.fired_count < len(schedule.ends) and not is_missing(schedule.fired_count):
            indexes, start = range(len(schedule.ends)), schedule.fired_count + 1
            schedule.fired_count = bisect_left(indexes, True, start, key=is_missing)
        return schedule.fired_count

    async def _advance_schedule(self, schedule: _Schedule) -> None:
        """Fire the next window, end the schedule, or wait for a reason to do either."""
        ledger, now = self._resources.ledger, self._resources.environment.get_time()
        schedule.changed.clear()
        index = self._count_fired(schedule)
        recent = range(max(index - UNFINISHED_RUN_COUNT_MAX, 0), index)
        keys = [get_outcome_key(schedule.get_run_id(item)) for item in recent]
        outcomes = list(map(ledger.get_local, keys))
        end = _find_end(schedule, index, list(filter(None, outcomes)), now)
        revocations = {i.key: refusal for i in outcomes if i and (refusal := _find_revocation(i))}
        if revocations.keys() - schedule.checked_keys and (end is None or end[0] == "finished"):
            await self._end_if_revoked(schedule, revocations.values())
            schedule.checked_keys = frozenset(revocations)
        elif end is not None or ledger.get_local(get_schedule_end_key(schedule.parent.contract_id)):
            if await self._wait_for_turn(schedule, index):
                await self._end_schedule(schedule, *(end or ("stopped", "")))
        elif now < (window_end := schedule.ends[min(index, len(schedule.ends) - 1)]):
            await self._wait_for_change(schedule, keys, window_end - now)
        elif len(keys) == UNFINISHED_RUN_COUNT_MAX and outcomes[0] is None:
            await self._wait_for_change(schedule, keys, _SLEEP_SECONDS_MAX)
        elif await self._wait_for_turn(schedule, index):
            await self._fire_window(schedule, index)

    async def _wait_for_change(self, schedule: _Schedule, keys: list[str], seconds: float) -> None:
        self._watchers |= dict.fromkeys(keys, schedule.changed)
        try:
            with suppress(TimeoutError):
                async with asyncio.timeout(min(seconds + 0.001, _SLEEP_SECONDS_MAX)):
                    await schedule.changed.wait()
        finally:
            for key in keys:
                del self._watchers[key]

    async def _wait_for_turn(self, schedule: _Schedule, index: int) -> bool:
        """The gateway of the latest run goes first. Return False if another node has gone on."""
        environment = self._resources.environment
        latest = await self._coordinator.get_run(schedule.get_run_id(index - 1))
        node_count = len(environment.roster.get_member(environment.member).node_ids)
        await asyncio.sleep(
            (environment.node.index - latest.gateway_index) % node_count * _STANDBY_SECONDS
        )
        key = CLOSED_PREFIX + get_schedule_key(schedule.parent.contract_id)
        return self._count_fired(schedule) == index and not self._resources.ledger.get_local(key)

    async def _fire_window(self, schedule: _Schedule, index: int) -> None:
        resources, first_run = self._resources, schedule.first_run
        if not await self.is_analyst(first_run.user, schedule.parent.contract.created_at):
            return await self._end_schedule(schedule, "stopped", _LOST_ROLE)
        await self._register_run(schedule, index - 1)  # So that slots are in the order of windows

        async def create_child() -> SignedContract:
            return draft_child(resources, self._contracts, schedule.parent, {}, index)

        user, run_id = User(first_run.user, frozenset()), schedule.get_run_id(index)
        try:
            await self._submissions.start_run(
                Submission(user, "", run_id, _REQUEST_ID, run_id=run_id), create_child
            )
        except UnavailableError:
            raise
        except ConsentryError as error:  # It is recorded in place of the run, as a stop is.
            return await self._end_schedule(schedule, "stopped", str(error))
        schedule.fired_count = max(schedule.fired_count, index + 1)

    async def _register_run(self, schedule: _Schedule, index: int) -> None:
        run = await self._coordinator.get_run(schedule.get_run_id(index))
        await register_child(self._resources, run)

    async def _end_schedule(
        self,
        schedule: _Schedule,
        state: ScheduleState,
        message: str,
        user: User | None = None,
        outcome: RequestOutcome = UNRECORDED,
    ) -> None:
        """Record the cause unless there is one, bar the next window, and close the schedule."""
        resources, ledger = self._resources, self._resources.ledger
        contract_id = schedule.parent.contract_id
        details = {"state": state, "message": message}
        event = EventRecord("schedule_ended", user.name if user else "", details)
        record = resources.create_record(
            get_schedule_end_key(contract_id), event, topic=AUDIT_TOPIC, subject=contract_id
        )
        await outcome.authorize_write(Write((record,)))
        (cause,) = await ledger.decide([record])
        await ledger.append([cause])
        barrier = RefusedSubmission(_REQUEST_ID, ConflictError("the schedule has ended").to_info())
        index = self._count_fired(schedule)
        while index < len(schedule.ends):
            key = get_run_key(schedule.get_run_id(index))
            (chosen,) = await ledger.decide([resources.create_record(key, barrier)])
            await ledger.append([chosen])
            if chosen.group != RUN_GROUP:
                break
            index += 1
        await self._register_run(schedule, index - 1)
        if _LOST_ROLE in (message, decode(cause.value, EventRecord).details["message"]):
            await self._cancel_last_windows(schedule, index)
        elif state == "stopped" and resources.environment.get_time() < schedule.ends.start:
            await self._cancel_windows(schedule, [0], "the schedule has ended before this window")
        await ledger.append([resources.create_closure(get_schedule_key(contract_id))])

    async def _cancel_last_windows(self, schedule: _Schedule, fired_count: int) -> None:
        indexes = range(max(fired_count - UNFINISHED_RUN_COUNT_MAX, 0), fired_count)
        await self._cancel_windows(schedule, indexes, _LOST_ROLE_REFUSAL)

    async def _cancel_windows(
        self, schedule: _Schedule, indexes: Iterable[int], message: str
    ) -> None:
        """A window that has an outcome keeps it."""
        refusal = RefusedError(RefusalReason.CANCELLED, self._resources.member, message).to_info()
        for run_id in map(schedule.get_run_id, indexes):
            if self._resources.ledger.get_local(get_outcome_key(run_id)) is None:
                await commit_outcome(self._resources, run_id, Outcome(refusal=refusal))


def _find_revocation(outcome: Record) -> ErrorInfo | None:
    refusal = decode(outcome.value, _Refusal).refusal
    return refusal if refusal is not None and refusal.reason is RefusalReason.REVOKED else None


def _find_end(
    schedule: _Schedule, fired_count: int, outcomes: Collection[Record], now: float
) -> tuple[ScheduleState, str] | None:
    for record in outcomes:
        refusal = decode(record.value, _Refusal).refusal
        if refusal is not None and refusal.message == _LOST_ROLE_REFUSAL:
            return "stopped", _LOST_ROLE
        if refusal is not None and (
            refusal.reason is RefusalReason.RUN_LIMIT_REACHED
            or PARENT_REFUSAL_SUFFIX in refusal.message
            # A restored member may have forgotten the contract, and then previews no refusal.
            or refusal.message == str(create_void_error(refusal.member or ""))
        ):
            return "refused", refusal.message
    if now >= schedule.parent.contract.expires_at:
        return "finished", "the contract has expired"
    # The run of an only window is fired at the submission. Until its end, a stop still cancels it.
    if fired_count == len(schedule.ends) and (outcomes or now >= schedule.ends[-1]):
        return "finished", "its last window has a run"
    return None

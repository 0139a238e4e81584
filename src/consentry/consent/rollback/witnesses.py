"""Detects a rollback of all of a member's disks, from witnesses that other members keep.

A witness names a random record of the member's ledger, and is signed once that record is on a
majority. So only the loss of that record starts a hold: no peer can forge or misuse one,
once the member has finalized its upgrade from release 0.6.0.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from consentry.consent.resources.peers import PeerResources
from consentry.consent.rollback.witness_keeper import (
    KEPT_PREFIXES,
    WITNESS_COUNT_MAX,
    WITNESS_PREFIX,
    GetWitness,
    StoreWitness,
    Witness,
)
from consentry.consent.rollback.witness_origin import create_witness, is_own_witness
from consentry.consent.rollback.witnessed_revocations import (
    LIST_COUNT,
    GetRevocationLists,
    create_revocation_list,
    restore_revocations,
)
from consentry.ledger.holds import COLD_START_GROUP, HOLD_PREFIX, create_hold_record
from consentry.ledger.interface import CLOSED_PREFIX, GuardError, Record, get_next_void_key
from consentry.model.encoding import compute_digest, encode
from consentry.model.errors import (
    ConsentryError,
    PermissionDeniedError,
    UnavailableError,
)
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import Backoff, gather_or_cancel, retry_while_unavailable
from consentry.transport.hedging import call_member
from consentry.wire.records import (
    AUDIT_TOPIC,
    POLICY_PREFIX,
    VOID_PREFIX,
    EventRecord,
)
from consentry.wire.signing import UNREVOKED_KEYS, UnusableKeyError, decode_document

_PUBLISH_WAIT_SECONDS = 0.5
_CHECK_TIMEOUT_SECONDS = 3.0
_CHECK_TURN_SECONDS = 0.2  # Lets the first node ask for all
_RECHECK_SECONDS_MAX = 60.0
_WITNESS_MAC_VERSION = 7
_ANSWER_PREFIX = "witness_answer/"
_HELD_KEY_PREFIX = "witness_hold/"  # Names a revoked or lost key whose witness has started a hold
WITNESS_PREFIXES = (WITNESS_PREFIX, _ANSWER_PREFIX, *KEPT_PREFIXES)


_logger = logging.getLogger(__name__)


def _get_held_key_marker(key_id: bytes) -> str:
    return _HELD_KEY_PREFIX + compute_digest(key_id)[:32]


@dataclass(slots=True)
class _Check:
    """Which peers were asked for their witness since the cold start with the record `key`."""

    key: str
    first_round: asyncio.Task[bool] = field(init=False)
    answered_members: set[str] = field(default_factory=set)

    def get_answer_key(self, member: str) -> str:
        return f"{_ANSWER_PREFIX}{member}/{self.key}"


class Witnesses:
    def __init__(self, resources: PeerResources) -> None:
        self._resources = resources
        self._next_publication: asyncio.Task[None] | None = None  # Has not written its record yet
        self._publication_lock = asyncio.Lock()
        self._hold_lock = asyncio.Lock()
        self._check: _Check | None = None
        self._recheck_loop: asyncio.Task[None] | None = None
        self._rechecks = TaskIndex[None](resources.tasks)  # By cold start and member

    def start(self) -> None:
        resources = self._resources
        resources.hold.check_witnesses = self._wait_for_check
        resources.ledger.add_listener(f"{COLD_START_GROUP}/", self._observe_cold_start)
        resources.environment.roster.add_listener(self._observe_roster)
        self._find_check()

    def _observe_cold_start(self, record: Record) -> None:
        self._find_check()

    def _observe_roster(self) -> None:
        """A rollback may have lost the entry of the member that keeps the witness."""
        if (check := self._find_check()) is not None:
            self._start_rechecks(check)

    async def publish(self) -> None:
        """Send every peer a witness of the current state. Wait briefly for the first to store it.

        Call this before acknowledging a change whose loss would let data flow.
        """
        if self._next_publication is None:
            self._next_publication = self._resources.tasks.start(self._publish_next())
        await asyncio.wait([self._next_publication], timeout=_PUBLISH_WAIT_SECONDS)

    async def _publish_next(self) -> None:
        async with self._publication_lock:
            self._next_publication = None
            if not (peers := self._list_peers()):
                return
            request, tasks = await self._create_request(), self._resources.tasks
            sends = {tasks.start(self._send_request(member, request)) for member in peers}
            with suppress(TimeoutError):
                async with asyncio.timeout(_PUBLISH_WAIT_SECONDS):
                    while sends:
                        done, sends = await asyncio.wait(sends, return_when=asyncio.FIRST_COMPLETED)
                        if any(task.result() for task in done):
                            return

    async def send_to_sample(self, member_count: int) -> bool:
        """Have `member_count` random peers store a witness. Return False if every peer fails."""
        resources, peers = self._resources, self._list_peers()
        if not peers:
            return True
        request = await self._create_request()
        candidates = iter(resources.environment.random.sample(peers, len(peers)))

        async def send_until_stored() -> bool:
            for member in candidates:
                if await self._send_request(member, request):
                    return True
            return False

        return any(await gather_or_cancel(send_until_stored() for _ in range(member_count)))

    def _list_peers(self) -> list[str]:
        resources = self._resources
        return [item.name for item in resources.environment.roster if item.name != resources.member]

    async def _create_request(self) -> StoreWitness:
        resources, ledger = self._resources, self._resources.ledger
        await resources.hold.wait_for_witnesses()
        last = ledger.get_last_local(WITNESS_PREFIX)
        time = int(resources.environment.get_time() * 1000)
        time = max(time, int(last.key.split("/")[1]) + 1) if last else time
        random_id = resources.environment.create_id()
        witness = create_witness(resources.signer, resources.hold.epoch, time, random_id)
        record = resources.create_record(witness.key, None)
        retry = partial(retry_while_unavailable, resources.environment.random)
        with ledger.expedite_operations():
            _, revocations = await asyncio.gather(
                retry(lambda: ledger.append([record])),
                retry(lambda: create_revocation_list(resources)),
            )
        return StoreWitness(resources.signer.sign(witness), revocations)

    async def _send_request(self, member: str, request: StoreWitness) -> bool:
        """Return whether `member` has stored the witness."""
        with suppress(ConsentryError):
            # A peer that has not been asked may keep the only evidence, which this replaces.
            await self._wait_for_check([member], True)
            await call_member(self._resources.transport, member, request)
            return True
        return False

    def list_unanswered_members(self) -> tuple[str, ...]:
        """Return the peers whose witnesses have not been read since the latest cold start."""
        check = self._find_check()
        return tuple(self._list_unasked(check, self._list_peers())) if check else ()

    def _find_check(self) -> _Check | None:
        """Return the check of the latest cold start, which a node that kept running learns late."""
        resources, ledger = self._resources, self._resources.ledger
        record = ledger.get_last_local(f"{COLD_START_GROUP}/")
        if record is not None and (self._check is None or self._check.key != record.key):
            check = self._check = _Check(record.key)
            is_new = ledger.get_last_local(POLICY_PREFIX) is None
            ask_members = partial(self._ask_all_members, check, is_new_member=is_new)
            random = resources.environment.random
            check.first_round = resources.tasks.start(retry_while_unavailable(random, ask_members))
            self._start_rechecks(check)
        return self._check

    def _start_rechecks(self, check: _Check) -> None:
        if self._recheck_loop is not None:
            self._recheck_loop.cancel()
        self._recheck_loop = self._resources.tasks.start(self._ask_remaining_members(check))

    async def _wait_for_check(self, members: Sequence[str], is_required: bool) -> None:
        while (check := self._find_check()) is not None:
            if not check.first_round.done():
                await asyncio.shield(check.first_round)
            if unasked := self._list_unasked(check, members):
                await self._recheck_members(check, unasked)
            if is_required and self._is_isolated(check):
                await self._recheck_members(check, self._list_peers())
            if self._find_check() is check:
                if is_required:
                    self._check_answers(check, members)
                return

    def _check_answers(self, check: _Check, members: Sequence[str]) -> None:
        unasked = self._list_unasked(check, members)
        if unasked or self._is_isolated(check):
            raise UnavailableError(
                f"{self._resources.member} waits for {', '.join(unasked) or 'any other member'} "
                "to confirm that its ledger was not rolled back"
            )

    def _is_isolated(self, check: _Check) -> bool:
        """Return whether no peer has answered. One silent peer alone must not stop the member."""
        if check.answered_members or not check.first_round.result():
            return False
        peers = self._list_peers()
        return len(peers) > 1 and self._list_unasked(check, peers) == peers

    def _list_unasked(self, check: _Check, members: Sequence[str]) -> list[str]:
        resources, unasked = self._resources, []
        for member in dict.fromkeys(members):
            if member != resources.member and member not in check.answered_members:
                if resources.ledger.get_local(check.get_answer_key(member)) is None:
                    unasked.append(member)
                else:
                    check.answered_members.add(member)
        return unasked

    async def _ask_all_members(self, check: _Check, *, is_new_member: bool) -> bool:
        """Return whether some node has asked them. No peer can delay this for long.

        A new member trusts no escrow. It asks each peer only before it sends that peer anything.
        """
        resources, ledger = self._resources, self._resources.ledger
        closure_key = CLOSED_PREFIX + check.key
        if is_new_member:
            cold_starts = ledger.list_open_local(COLD_START_GROUP)
            ledger.publish([resources.create_closure(record.key) for record in cold_starts])
            return False
        if ledger.get_local(closure_key) is None:
            await asyncio.sleep(_CHECK_TURN_SECONDS * resources.environment.node.index)
        if (closure := await resources.find_record(closure_key)) is None:
            await self._recheck_members(check, self._list_peers())
            keys = [check.key, *(item.key for item in ledger.list_open_local(COLD_START_GROUP))]
            # A later cold start has its own check.
            records = [resources.create_closure(key, True) for key in keys if key <= check.key]
            answer_keys = map(check.get_answer_key, sorted(check.answered_members))
            await ledger.append(
                [*records, *(resources.create_record(k, None) for k in answer_keys)]
            )
        await resources.hold.refresh()
        return closure is None or closure.value == encode(True)

    async def _ask_remaining_members(self, check: _Check) -> None:
        environment = self._resources.environment
        backoff = Backoff(environment.random, 1 + 10 * environment.node.index, _RECHECK_SECONDS_MAX)
        while await asyncio.shield(check.first_round):
            await backoff.sleep()
            if not (unasked := self._list_unasked(check, self._list_peers())):
                return
            await self._recheck_members(check, unasked)

    async def _recheck_members(self, check: _Check, members: Sequence[str]) -> None:
        resources = self._resources

        async def ask_and_record(member: str) -> None:
            if await self.ask_member(member):
                check.answered_members.add(member)
                key = check.get_answer_key(member)
                resources.ledger.publish([resources.create_record(key, None)])

        if members:
            ensure_task = self._rechecks.ensure_task
            await asyncio.wait(
                [ensure_task((check.key, name), partial(ask_and_record, name)) for name in members]
            )

    async def ask_member(self, member: str) -> bool:
        """Return whether `member` answered. A loss starts a hold, and restores revocations."""
        resources = self._resources
        try:
            async with asyncio.timeout(_CHECK_TIMEOUT_SECONDS):
                if resources.hold.fetch_documents is not None:
                    # A rollback may have lost a node's revocation, or the key of a witness.
                    await resources.hold.fetch_documents(member)
                reply = await call_member(resources.transport, member, GetWitness())
        except (ConsentryError, TimeoutError):
            return False
        has_unverified_witness = False
        for signed in reply[:WITNESS_COUNT_MAX]:
            try:
                witness = decode_document(signed, Witness)
            except PermissionDeniedError:
                continue
            if signed.member != resources.member or resources.ledger.get_local(witness.key):
                continue
            try:
                resources.signer.verify(signed, Witness, UNREVOKED_KEYS)
            except (PermissionDeniedError, UnusableKeyError):
                # The lists are read before new ones displace them.
                has_unverified_witness = True
                if is_own_witness(resources.signer, signed):
                    await self._hold_if_lost(witness, member, signed.key_id)
                elif resources.versions.get_active_version() < _WITNESS_MAC_VERSION:
                    # One of release 0.6.0 with a lost key cannot be told from a forgery. A forger
                    # can choose the key id, so the keeper's name stands for it.
                    await self._hold_if_lost(witness, member, member.encode())
            else:
                await self._hold_if_lost(witness, member)
        has_been_held = resources.ledger.get_last_local(HOLD_PREFIX) is not None
        if (has_been_held or has_unverified_witness) and not await self._restore_from(member):
            return False
        if resources.hold.fetch_peer_hold is not None:
            # Even a rollback that no witness shows may have lost the record of the peer's hold.
            resources.hold.fetch_peer_hold(member)
        return True

    async def _restore_from(self, member: str) -> bool:
        try:
            async with asyncio.timeout(_CHECK_TIMEOUT_SECONDS):
                lists = await call_member(self._resources.transport, member, GetRevocationLists())
        except (ConsentryError, TimeoutError):
            return False
        for signed in lists[:LIST_COUNT]:
            await restore_revocations(self._resources, signed, member)
        return True

    async def _has_started_hold(self, witness: Witness, key_id: bytes) -> bool:
        """Limit a thief to one hold. A witness that names the latest hold follows the theft."""
        resources = self._resources
        is_later = witness.epoch == resources.hold.epoch
        return not is_later and bool(await resources.find_record(_get_held_key_marker(key_id)))

    async def _hold_if_lost(
        self, witness: Witness, keeper: str, key_id: bytes | None = None
    ) -> None:
        """`key_id` names a revoked or lost key, with which a thief may have chosen the times."""
        resources, ledger = self._resources, self._resources.ledger
        if witness.epoch < resources.hold.epoch or await resources.find_record(witness.key):
            return
        async with self._hold_lock:
            while True:
                last_void = (await ledger.read_last([VOID_PREFIX])).get(VOID_PREFIX)
                last_hold = await resources.hold.refresh()
                if witness.epoch < resources.hold.epoch:
                    return  # That hold covers the loss, so a replay cannot start another.
                if key_id is not None and await self._has_started_hold(witness, key_id):
                    return
                description = f"{keeper} has seen a later state of this member's ledger"
                now = resources.environment.get_time()
                if key_id is None:
                    now = max(now, witness.time / 1000, witness.epoch / 1000)
                nonce = resources.environment.create_id()
                hold = create_hold_record(last_hold, now, nonce, "rollback", description)
                event = EventRecord(
                    "rollback_detected",
                    "",
                    {"witness": keeper, "witnessed_at": witness.time / 1000},
                )
                void = Record(get_next_void_key(last_void), b"", now)
                event_key = f"event/rollback_detected.{nonce}"
                records = [hold, void, Record(event_key, encode(event), now, topic=AUDIT_TOPIC)]
                if key_id is not None:
                    records.append(Record(_get_held_key_marker(key_id), b"", 0.0))
                with suppress(GuardError):  # Another node is doing the same.
                    await ledger.append(records, [void.key])
                    _logger.warning("the member is on hold: %s", description)

"""Detects a rollback of all of a member's disks, from witnesses that other members keep.

A witness names a random record of the member's ledger, and is signed once that record is on a
majority. So only the loss of that record starts a hold: no peer can forge or misuse one.
"""

import asyncio
import logging
from collections.abc import Sequence
from contextlib import suppress
from typing import Annotated, ClassVar

from msgspec import Meta, Struct

from consentry.consent.resources import Resources
from consentry.ledger.holds import COLD_START_GROUP, create_hold_record
from consentry.ledger.interface import GuardError, Record, get_next_void_key
from consentry.model.encoding import decode, encode
from consentry.model.errors import ConsentryError, InvalidRequestError, PermissionDeniedError
from consentry.model.records import (
    AUDIT_TOPIC,
    POLICY_PREFIX,
    ROSTER_PREFIX,
    VOID_PREFIX,
    EventRecord,
)
from consentry.model.signing import Signed
from consentry.model.tasks import Backoff, retry_while_unavailable
from consentry.runtime.task_index import TaskIndex
from consentry.transport.hedging import call_member
from consentry.transport.interface import Lane, Peer, Request

ROUTINE_DELAY_SECONDS = 60.0
_ROUTINE_PEER_COUNT = 3
_ROUTINE_PREFIXES = ("slot/", "event/", POLICY_PREFIX, ROSTER_PREFIX)
_PUBLISH_WAIT_SECONDS = 0.5
_CHECK_TIMEOUT_SECONDS = 3.0
_CHECK_TURN_SECONDS = 0.2  # Lets the first node ask for all
_RECHECK_SECONDS_MAX = 60.0
_WITNESS_BYTES_MAX = 128
_WITNESS_PREFIX = "witness/"
_UNASKED_GROUP = "unasked_witness"

_Milliseconds = Annotated[int, Meta(ge=0, lt=10**16)]

_logger = logging.getLogger(__name__)


class Witness(Struct, frozen=True):
    """It tells its keeper only when it was issued."""

    epoch: _Milliseconds
    time: _Milliseconds
    nonce: str

    @property
    def key(self) -> str:
        return f"{_WITNESS_PREFIX}{self.time:016d}/{self.nonce}"


class StoreWitness(Request[None], frozen=True):
    lane: ClassVar[Lane] = Lane.URGENT
    witness: Signed


class GetWitness(Request[Signed | None], frozen=True):
    """Returns the latest witness of the caller's member."""


def _get_kept_prefix(member: str) -> str:
    return f"peer_witness/{member}/"


class Witnesses:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._next_publication: asyncio.Task[None] | None = None  # Has not written its record yet
        self._publication_lock = asyncio.Lock()
        self._hold_lock = asyncio.Lock()
        self._is_routine_scheduled = False
        self._first_check: asyncio.Task[None] | None = None
        self._unasked: dict[str, list[str]] = {}  # Member -> keys of its open records
        self._rechecks = TaskIndex[bool](resources.tasks)  # By member

    def start(self) -> None:
        ledger, transport = self._resources.ledger, self._resources.transport
        transport.register(StoreWitness, self._handle_store)
        transport.register(GetWitness, self._handle_get)
        for prefix in _ROUTINE_PREFIXES:
            ledger.add_listener(prefix, self._schedule_routine_witness)
        ledger.add_listener(f"{COLD_START_GROUP}/", lambda _: self._start_check())
        self._start_check()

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
            sends = await self._send_witness(self._list_peers())
            with suppress(TimeoutError):
                async with asyncio.timeout(_PUBLISH_WAIT_SECONDS):
                    while sends:
                        done, sends = await asyncio.wait(sends, return_when=asyncio.FIRST_COMPLETED)
                        if any(task.result() for task in done):
                            return

    def _schedule_routine_witness(self, record: Record) -> None:
        if not self._is_routine_scheduled:
            self._is_routine_scheduled = True
            self._resources.tasks.start(self._send_routine_witness())

    async def _send_routine_witness(self) -> None:
        """Cover runs and loads too, so that a witness does not imply a revocation."""
        environment = self._resources.environment
        # By then the witness of a lower-numbered node has arrived.
        await asyncio.sleep(ROUTINE_DELAY_SECONDS * (1 + environment.node.index / 4))
        self._is_routine_scheduled = False
        last = self._resources.ledger.get_last_local(_WITNESS_PREFIX)
        if (
            not environment.node.index
            or last is None
            or (environment.get_time() - last.time > 2 * ROUTINE_DELAY_SECONDS)
        ):
            peers = self._list_peers()
            await self._send_witness(
                environment.random.sample(peers, min(len(peers), _ROUTINE_PEER_COUNT))
            )

    def _list_peers(self) -> list[str]:
        resources = self._resources
        return [item.name for item in resources.environment.roster if item.name != resources.member]

    async def _send_witness(self, members: Sequence[str]) -> set[asyncio.Task[bool]]:
        """Return a task for each of `members`, which yields whether it has stored the witness."""
        resources, ledger = self._resources, self._resources.ledger
        if not members:
            return set()
        await resources.hold.wait_for_witnesses()
        last = ledger.get_last_local(_WITNESS_PREFIX)
        time = int(resources.environment.get_time() * 1000)
        time = max(time, int(last.key.split("/")[1]) + 1) if last else time
        witness = Witness(resources.hold.epoch, time, resources.environment.create_id())
        record = resources.create_record(witness.key, None)
        with ledger.expedite_operations():
            await retry_while_unavailable(
                resources.environment.random, lambda: ledger.append([record])
            )
        request = StoreWitness(resources.signer.sign(witness))

        async def send_to_member(member: str) -> bool:
            with suppress(ConsentryError):
                # A peer that has not been asked may keep the only evidence, which this replaces.
                if await self._recheck_member(member):
                    await call_member(resources.transport, member, request)
                    return True
            return False

        return {resources.tasks.start(send_to_member(member)) for member in members}

    async def _handle_store(self, peer: Peer, request: StoreWitness) -> None:
        resources, signed = self._resources, request.witness
        if signed.member != peer.member or len(signed.payload) > _WITNESS_BYTES_MAX:
            raise InvalidRequestError(f"the request holds no witness of {peer.member}")
        witness = resources.signer.verify(signed, Witness)
        key = f"{_get_kept_prefix(peer.member)}{witness.epoch:016d}/{witness.time:016d}"
        records = [resources.create_record(key, signed)]
        resources.charge_records([peer.member], records, "witnesses")
        with resources.ledger.expedite_operations():  # A revocation may be waiting.
            await resources.ledger.append(records)

    async def _handle_get(self, peer: Peer, request: GetWitness) -> Signed | None:
        prefix = _get_kept_prefix(peer.member)
        record = (await self._resources.ledger.read_last([prefix])).get(prefix)
        return decode(record.value, Signed) if record else None

    def _start_check(self) -> None:
        resources, ledger = self._resources, self._resources.ledger
        cold_starts = ledger.list_open_local(COLD_START_GROUP)
        if ledger.get_last_local(POLICY_PREFIX) is None:  # A new member, which trusts no escrow
            ledger.publish([resources.create_closure(record.key) for record in cold_starts])
        elif cold_starts or ledger.list_open_local(_UNASKED_GROUP):
            random = resources.environment.random
            resources.hold.check_witnesses = self._wait_for_check
            check = resources.tasks.start(retry_while_unavailable(random, self._ask_all_members))
            self._first_check = check
            resources.tasks.start(self._ask_remaining_members(check))

    async def _wait_for_check(self, caller: str | None) -> None:
        assert self._first_check is not None
        await asyncio.shield(self._first_check)
        if caller is not None:
            await self._recheck_member(caller)

    async def _ask_all_members(self) -> None:
        """No peer can delay this for long, and one that is silent is asked again later."""
        resources, ledger = self._resources, self._resources.ledger
        await asyncio.sleep(_CHECK_TURN_SECONDS * resources.environment.node.index)
        if cold_starts := await ledger.list_open(COLD_START_GROUP):
            peers, check_id = self._list_peers(), resources.environment.create_id()
            answers = await asyncio.gather(*map(self.ask_member, peers))
            records = [
                resources.create_record(
                    f"{_UNASKED_GROUP}/{member}/{check_id}", None, group=_UNASKED_GROUP
                )
                for member, has_answered in zip(peers, answers, strict=True)
                if not has_answered
            ]
            records += [resources.create_closure(record.key) for record in cold_starts]
            await ledger.append(records)
        self._index_unasked(await ledger.list_open(_UNASKED_GROUP))
        await resources.hold.refresh()

    def _index_unasked(self, records: Sequence[Record]) -> None:
        self._unasked = {}
        for record in records:
            if (member := record.key.split("/")[1]) in self._resources.environment.roster:
                self._unasked.setdefault(member, []).append(record.key)

    async def _ask_remaining_members(self, check: asyncio.Task[None]) -> None:
        resources, environment = self._resources, self._resources.environment
        await check
        backoff = Backoff(environment.random, 1 + 10 * environment.node.index, _RECHECK_SECONDS_MAX)
        while self._first_check is check:
            if not self._unasked:
                resources.hold.check_witnesses = None
                return
            await backoff.sleep()
            with suppress(ConsentryError):
                self._index_unasked(await resources.ledger.list_open(_UNASKED_GROUP))
                await asyncio.gather(*map(self._recheck_member, list(self._unasked)))

    async def _recheck_member(self, member: str) -> bool:
        """Ask `member` if it has not answered since the cold start. Return whether it has now."""
        resources = self._resources

        async def ask_and_record() -> bool:
            keys = self._unasked.get(member, [])
            if not await self.ask_member(member):
                return False
            self._unasked.pop(member, None)
            resources.ledger.publish(list(map(resources.create_closure, keys)))
            return True

        if member not in self._unasked:
            return True
        return await asyncio.shield(self._rechecks.ensure_task(member, ask_and_record))

    async def ask_member(self, member: str) -> bool:
        """Return whether `member` answered, and start a hold if its witness shows a rollback."""
        resources = self._resources
        try:
            async with asyncio.timeout(_CHECK_TIMEOUT_SECONDS):
                signed = await call_member(resources.transport, member, GetWitness())
        except (ConsentryError, TimeoutError):
            return False
        if signed is not None and signed.member == resources.member:
            with suppress(PermissionDeniedError):  # A forgery
                await self._hold_if_lost(resources.signer.verify(signed, Witness), member)
        return True

    async def _hold_if_lost(self, witness: Witness, keeper: str) -> None:
        resources, ledger = self._resources, self._resources.ledger
        if await resources.find_record(witness.key) is not None:
            return
        async with self._hold_lock:
            while True:
                last_void = (await ledger.read_last([VOID_PREFIX])).get(VOID_PREFIX)
                last_hold = await resources.hold.refresh()
                if witness.epoch < resources.hold.epoch:
                    return  # That hold covers the loss, so a replay cannot start another.
                description = f"{keeper} has seen a later state of this member's ledger"
                now = max(
                    resources.environment.get_time(), witness.time / 1000, witness.epoch / 1000
                )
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
                with suppress(GuardError):  # Another node is doing the same.
                    await ledger.append(records, [void.key])
                    _logger.warning("the member is on hold: %s", description)

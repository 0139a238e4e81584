"""Keeps other members' witnesses and revocation lists, and returns them after a cold start."""

from functools import partial
from typing import Annotated, ClassVar

from msgspec import Meta
from msgspec.structs import replace

from consentry.consent.resources.peers import PeerResources
from consentry.consent.rollback.witnessed_revocations import (
    LIST_BYTES_MAX,
    LIST_COUNT,
    GetRevocationLists,
)
from consentry.ledger.archive.rule import WITNESS_LIST_TOPIC, WITNESS_TOPIC
from consentry.ledger.interface import Record
from consentry.ledger.redaction import create_replacement
from consentry.model.encoding import Tagged, compute_digest, decode, encode
from consentry.model.errors import (
    InvalidRequestError,
)
from consentry.runtime.shared_operation import SharedOperation
from consentry.transport.interface import Lane, Peer, Request
from consentry.wire.signing import UNREVOKED_KEYS, Signed

_WITNESS_BYTES_MAX = 128
WITNESS_COUNT_MAX = 256  # Per reply
WITNESS_PREFIX = "witness/"
_KEPT_TOPIC = WITNESS_TOPIC
_KEPT_PREFIX = f"{_KEPT_TOPIC}/"
_LIST_TOPIC = WITNESS_LIST_TOPIC
KEPT_PREFIXES = (_KEPT_PREFIX, f"{_LIST_TOPIC}/")
_PAGE_SIZE = 12  # Of lists. It exceeds `LIST_COUNT`, so one read usually suffices.

_Milliseconds = Annotated[int, Meta(ge=0, lt=10**16)]


class Witness(Tagged, frozen=True):
    """It tells its keeper only when it was issued."""

    tag = "Witness"
    epoch: _Milliseconds
    time: _Milliseconds
    nonce: str

    @property
    def key(self) -> str:
        return f"{WITNESS_PREFIX}{self.time:016d}/{self.nonce}"


class StoreWitness(Request[None], frozen=True):
    tag = "StoreWitness"
    lane: ClassVar[Lane] = Lane.URGENT
    witness: Signed
    revocations: Signed | None = None  # A `RevocationList`


class GetWitness(Request[tuple[Signed, ...]], frozen=True):
    """Returns the recent witnesses of the caller's member.

    The latest would not do: its record may survive on a node that has missed an earlier change.
    """

    tag = "GetWitness"


class WitnessKeeper:
    def __init__(self, resources: PeerResources) -> None:
        self._resources = resources
        self._erasures: dict[str, SharedOperation[None]] = {}  # By kept prefix

    def start(self) -> None:
        self._resources.transport.register(StoreWitness, self._handle_store)
        self._resources.transport.register(GetWitness, self._handle_get)
        self._resources.transport.register(GetRevocationLists, self._handle_get_lists)

    def _get_kept_prefix(self, member: str) -> str:
        """By key, since a member that is created anew under the same name starts at epoch 0."""
        verify_key = self._resources.environment.roster.get_member(member).verify_key
        return f"{_KEPT_PREFIX}{member}.{compute_digest(verify_key)[:16]}/"

    async def _handle_store(self, peer: Peer, request: StoreWitness) -> None:
        resources, signed = self._resources, request.witness
        if signed.member != peer.member or len(signed.payload) > _WITNESS_BYTES_MAX:
            raise InvalidRequestError(f"the request holds no witness of {peer.member}")
        witness = resources.signer.verify(signed, Witness, UNREVOKED_KEYS)
        prefix = self._get_kept_prefix(peer.member)
        key = f"{prefix}{witness.epoch:016d}/{witness.time:016d}"
        records = [resources.create_record(key, signed, topic=_KEPT_TOPIC, subject=prefix)]
        if (revocations := request.revocations) is not None:  # Only its own member can verify it.
            if len(encode(revocations)) > LIST_BYTES_MAX:
                raise InvalidRequestError(f"a list of revocations exceeds {LIST_BYTES_MAX} bytes")
            key = f"{_LIST_TOPIC}/{key}"
            records.append(
                resources.create_record(key, revocations, topic=_LIST_TOPIC, subject=prefix)
            )
        lasting_records = [records[0], *map(_create_tombstone, records[1:])]
        resources.charge_records([peer.member], lasting_records, "witnesses")
        with resources.ledger.expedite_operations():  # A revocation may be waiting.
            await resources.ledger.append(records)
        erasure = SharedOperation(resources.tasks, partial(self._erase_older_lists, prefix))
        self._erasures.setdefault(prefix, erasure).start_next_run()

    async def _erase_older_lists(self, prefix: str) -> None:
        """Replace all but the latest `LIST_COUNT` lists under `prefix` by tombstones.

        Every witness has a whole list, or its keeper could tell which ones follow a revocation.
        """
        ledger, cursor, kept_count = self._resources.ledger, None, LIST_COUNT
        while True:
            records = await ledger.list_records(
                _LIST_TOPIC, subject=prefix, cursor=cursor, limit=_PAGE_SIZE, is_descending=True
            )
            if tombstones := list(map(_create_tombstone, records[kept_count:])):
                await ledger.append(tombstones, is_urgent=False)
            if len(records) < _PAGE_SIZE:
                return
            cursor, kept_count = (records[-1].time, records[-1].key), 0

    async def _handle_get(self, peer: Peer, request: GetWitness) -> tuple[Signed, ...]:
        ledger, prefix = self._resources.ledger, self._get_kept_prefix(peer.member)
        # Those of the highest epoch. Releases up to 0.4.0 stored them under the second prefix.
        last = await ledger.read_last([prefix, f"{_KEPT_PREFIX}{peer.member}/"])
        recent = await ledger.list_records(
            _KEPT_TOPIC, subject=prefix, limit=WITNESS_COUNT_MAX - len(last), is_descending=True
        )
        return tuple(decode(record.value, Signed) for record in (*last.values(), *recent))

    async def _handle_get_lists(
        self, peer: Peer, request: GetRevocationLists
    ) -> tuple[Signed, ...]:
        prefix = self._get_kept_prefix(peer.member)
        records = await self._resources.ledger.list_records(
            _LIST_TOPIC, subject=prefix, limit=LIST_COUNT, is_descending=True
        )
        return tuple(decode(record.value, Signed) for record in records)


def _create_tombstone(record: Record) -> Record:
    """Return an empty record that replaces `record` on every replica, and that no topic lists."""
    return replace(create_replacement(record, b""), topic="", subject="")

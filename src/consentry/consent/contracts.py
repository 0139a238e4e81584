"""Verification and lookup of signed contracts."""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

from msgspec import Struct

from consentry.consent.plans import Plans
from consentry.consent.resources.data import EngineResources
from consentry.consent.resources.ledger import LedgerResources
from consentry.consent.tokens import decode_contract, open_parameters
from consentry.contracts.drafts import validate_contract
from consentry.ledger.interface import CLOSED_PREFIX, Record
from consentry.model.encoding import decode
from consentry.model.errors import (
    InvalidContractError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from consentry.protocol.issuing import check_members
from consentry.runtime.cache import LruCache
from consentry.transport.dispatch import DECODE_ERRORS
from consentry.wire.contract import Contract
from consentry.wire.records import CONTRACT_TOPIC
from consentry.wire.runs import RunRecord, get_run_key
from consentry.wire.signing import ALL_KEYS, Signed

CONTRACT_BYTES_MAX = 2 * 1024 * 1024
# Follows the run id in the subject of a contract that is proposed for no other run id. After a
# refusal, release 0.6.0 proposed the same contract for the next one.
SINGLE_PROPOSAL_SUFFIX = "/only"
_CACHE_SIZE = 512


@dataclass(frozen=True, slots=True)
class SignedContract:
    contract_id: str
    contract: Contract
    signed: Signed

    @property
    def public_id(self) -> str:
        """The id that users see: that of the standing contract, if this is a child."""
        return self.contract.parent.contract_id if self.contract.parent else self.contract_id


def is_contract_id(text: str) -> bool:
    return re.fullmatch("[0-9a-f]{64}", text) is not None


class _ContractVersion(Struct):
    format_version: int


def create_version_error(
    version: int, active_versions: Mapping[str, int], terms: Iterable[str] = ()
) -> InvalidContractError:
    """`active_versions` has the members whose active version is below `version`."""
    members = ", ".join(f"{name} has version {number}" for name, number in active_versions.items())
    return InvalidContractError(
        f"the contract needs protocol version {version}, but {members}. Omit "
        f"{', '.join(terms) or 'the later terms'}, or wait for `consentry upgrade finalize` there"
    )


def get_contract_key(contract_id: str) -> str:
    return f"contract/{contract_id}"


def create_contract_record(resources: LedgerResources, entry: SignedContract) -> Record:
    key = get_contract_key(entry.contract_id)
    if entry.contract.parent is not None:  # No list has it.
        return resources.create_record(key, entry.signed, subject=entry.public_id)
    return resources.create_record(key, entry.signed, topic=CONTRACT_TOPIC)


class Contracts:
    def __init__(self, resources: EngineResources) -> None:
        self._resources = resources
        self._cache: LruCache[str, SignedContract] = LruCache(_CACHE_SIZE)
        self.plans = Plans(resources)

    def verify_contract(self, signed: Signed, sender: str) -> SignedContract:
        """Check the signature, the structure, and that `sender` is the requester."""
        if len(signed.payload) > CONTRACT_BYTES_MAX:
            raise InvalidContractError(
                f"the planned contract has {len(signed.payload)} bytes; "
                f"the limit is {CONTRACT_BYTES_MAX}"
            )
        check_members(self._resources.member, self._resources.environment.roster, [sender])
        self._check_version(signed)
        # A contract outlasts keys. Each run also needs a connection or a permit of the requester.
        contract = self._resources.signer.verify(signed, Contract, ALL_KEYS)
        if not sender == signed.member == contract.requester:
            raise PermissionDeniedError(
                f"a contract of {contract.requester} was signed by {signed.member} "
                f"and sent by {sender}"
            )
        validate_contract(contract)
        return SignedContract(
            signed.digest, open_parameters(self._resources.signer, contract), signed
        )

    def _check_version(self, signed: Signed) -> None:
        """Refuse a later version by its number, before its terms fail to decode."""
        try:
            version = decode(signed.payload, _ContractVersion).format_version
        except DECODE_ERRORS:
            return  # The verification reports it.
        member, versions = self._resources.member, self._resources.versions
        if version <= self._resources.environment.versions.lowest:
            return
        if version <= (active_version := versions.get_active_version()):
            return
        if version <= versions.get_version_floor():
            raise UnavailableError(f"{member} is finalizing protocol version {version}")
        raise create_version_error(version, {member: active_version})

    def create_record(self, entry: SignedContract) -> Record:
        return create_contract_record(self._resources, entry)

    async def discard_contract(self, contract_id: str) -> None:
        """Record that the submission which stored this contract has started no run of it."""
        resources = self._resources
        await resources.ledger.append([resources.create_closure(get_contract_key(contract_id))])

    async def select_discarded(self, records: Sequence[Record]) -> set[str]:
        """Return the keys of the contract `records` whose submission has started no run of them.

        A record's `subject` is the run id that its submission proposed. That run shows the loss
        of a submission whose node failed before `discard_contract`.
        """
        keys = [CLOSED_PREFIX + record.key for record in records]
        run_keys = {
            record.key: get_run_key(record.subject.removesuffix(SINGLE_PROPOSAL_SUFFIX))
            for record in records
            if record.subject
        }
        stored = await self._resources.ledger.read([*keys, *dict.fromkeys(run_keys.values())])

        def has_lost_run_id(record: Record) -> bool:
            run = stored.get(run_keys.get(record.key, ""))
            if run is None:
                return False
            if not run.group:  # A refusal
                return record.subject.endswith(SINGLE_PROPOSAL_SUFFIX)
            return get_contract_key(decode(run.value, RunRecord).public_contract_id) != record.key

        return {r.key for r in records if CLOSED_PREFIX + r.key in stored or has_lost_run_id(r)}

    def cache_contract(self, entry: SignedContract) -> None:
        """Spare `get_contract` the decoding of a contract that this member has stored."""
        self._cache.put(entry.contract_id, entry)

    def decode_record(self, record: Record) -> SignedContract:
        signed = decode(record.value, Signed)
        return SignedContract(
            signed.digest, decode_contract(self._resources.signer, signed), signed
        )

    def find_public_id(self, contract_id: str) -> str:
        """Return the `public_id` of a contract, or `contract_id` if this node lacks it."""
        if (entry := self._cache.get(contract_id)) is not None:
            return entry.public_id
        record = self._resources.ledger.get_local(get_contract_key(contract_id))
        return record.subject if record and not record.topic else contract_id

    async def get_parent(self, child: Contract) -> SignedContract:
        assert child.parent is not None
        try:
            return await self.get_contract(child.parent.contract_id)
        except NotFoundError as error:  # Its proposal may still be in flight.
            raise UnavailableError(str(error)) from None

    async def get_contract(self, contract_id: str) -> SignedContract:
        """Return a contract that was proposed to this member."""
        entry = self._cache.get(contract_id)
        if entry is None:
            record = await self._resources.find_record(get_contract_key(contract_id))
            if record is None:
                raise NotFoundError(
                    f"contract {contract_id!r} was not proposed to {self._resources.member}"
                )
            entry = self.decode_record(record)
            self._cache.put(contract_id, entry)
        return entry

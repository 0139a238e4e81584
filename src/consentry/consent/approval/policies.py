"""The version sequence of the member's policy."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Any, TypeVar

from msgspec import Struct, ValidationError, convert, to_builtins

from consentry.consent.resources.data import TableResources
from consentry.consent.resources.ledger import LedgerResources
from consentry.ledger.interface import Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome, add_audit_listener
from consentry.model.conversion import parse_flag
from consentry.model.encoding import compute_digest, decode, encode
from consentry.model.errors import ConflictError, PolicyPendingError
from consentry.model.identity import User
from consentry.policy.document import Policy
from consentry.policy.loosening import list_loosenings
from consentry.policy.names import check_names
from consentry.wire.records import (
    AUDIT_TOPIC,
    POLICY_PREFIX,
    EventRecord,
    get_sequence_key,
    get_sequence_number,
)

_PROPOSAL_TOPIC = "policy_proposal"  # The subject is the version that a proposal would replace
_PROPOSAL_PREFIX = f"{_PROPOSAL_TOPIC}."
_ID_PREFIX_LENGTH = 20


class PolicyVersion(Struct, frozen=True):
    version: int  # 0 until a policy is applied
    policy: Policy
    user: str
    proposed_by: str | None = None  # The first officer, if the version needed two
    # The last version that may be stricter than its predecessor, and so ended all retention terms
    retention_generation: int = 0
    text: str | None = None  # The YAML that `policy` was parsed from
    # With `expected_effects`: the id prefixes of the pending contracts that its preview approved
    previewed_ids: tuple[str, ...] | None = None

    def may_approve_pending(self, contract_id: str) -> bool:
        ids = self.previewed_ids
        return ids is None or contract_id[:_ID_PREFIX_LENGTH] in ids

    @property
    def key(self) -> str:
        return get_sequence_key(POLICY_PREFIX, self.version)

    @property
    def successor_key(self) -> str:
        return get_sequence_key(POLICY_PREFIX, self.version + 1)


class PolicyProposal(Struct, frozen=True):
    base_version: int
    policy: Policy
    user: str
    proposed_at: float
    loosenings: tuple[str, ...]
    text: str | None = None

    @property
    def proposal_id(self) -> str:
        return compute_digest((self.base_version, to_builtins(self.policy, order="sorted")))[:12]


StoredT = TypeVar("StoredT", PolicyVersion, PolicyProposal)


def _decode_record(record: Record, value_type: type[StoredT]) -> StoredT:
    """Releases up to 0.4.0 stored a flag as written. An unclear one gets its stricter value."""
    try:
        return decode(record.value, value_type)
    except ValidationError:
        fields: dict[str, Any] = decode(record.value, dict)
    for entry in (*fields["policy"].get("rules", ()), *fields["policy"].get("templates", ())):
        for holder, name, strict_value in (
            (entry, "allow_join_keys", False),
            (entry.get("conditions", {}), "strict_groups", True),
        ):
            if name in holder:
                holder[name] = parse_flag(holder[name])
                if holder[name] is None:
                    holder[name], fields["text"] = strict_value, None
    return convert(fields, value_type)


class Policies:
    def __init__(self, resources: TableResources) -> None:
        self._resources = resources
        self._known = PolicyVersion(0, Policy(), "")
        # Receives the number of a replaced version, before its successor is acknowledged.
        self.on_replacement: Callable[[int], Awaitable[None]] | None = None
        add_audit_listener(resources.ledger, _PROPOSAL_PREFIX, _create_proposal_events)

    def get_known_policy(self, record: Record | None = None) -> PolicyVersion:
        """Return the newest version among those seen so far and `record`.

        It may be stale: use it only under a guard on its `successor_key`, or after a read.
        """
        if record is not None and record.key >= self._known.successor_key:
            self._known = _decode_record(record, PolicyVersion)
        return self._known

    async def get_policy(self) -> PolicyVersion:
        records = await self._resources.ledger.read_last([POLICY_PREFIX])
        return self.get_known_policy(records.get(POLICY_PREFIX))

    async def read_policy_version(self, version: int) -> Policy | None:
        """Return None for the initial policy, which has no record."""
        record = await self._resources.find_record(get_sequence_key(POLICY_PREFIX, version))
        return None if record is None else _decode_record(record, PolicyVersion).policy

    async def list_proposals(self, base_version: int) -> list[PolicyProposal]:
        """Return the proposals to replace `base_version`, oldest first."""
        pages = self._resources.iter_pages(_PROPOSAL_TOPIC, subject=str(base_version))
        return [_decode_record(record, PolicyProposal) async for page in pages for record in page]

    async def apply_policy(
        self,
        user: User,
        policy: Policy,
        expected_version: int | None = None,
        text: str | None = None,
        outcome: RequestOutcome = UNRECORDED,
        check_effects: Callable[[], Awaitable[Sequence[str]]] | None = None,
    ) -> PolicyVersion:
        """Return the new version. Raises `ConflictError` unless it follows `expected_version`.

        Raises `PolicyPendingError` if it needs a second officer. `check_effects` returns the ids of
        the only pending contracts that the version may approve.
        """
        user.require_role("officer")
        resources = self._resources
        decode(encode(policy), Policy)  # A version that no node can read must never be stored.

        async def create_successor() -> Record:
            current = await self.get_policy()
            if expected_version in (None, current.version):
                await self.check_policy(policy)
                ids = None
                if check_effects is not None:
                    ids = tuple(item[:_ID_PREFIX_LENGTH] for item in await check_effects())
                return await self._create_successor(user, policy, current, text, ids)
            # A caller that sends no `request_id` may be repeating the request that is in force.
            if (expected_version, policy) == (current.version - 1, current.policy):
                return (await resources.ledger.read([current.key]))[current.key]
            raise ConflictError(
                f"the policy is no longer at version {expected_version}; merge your change "
                "into the current version, and apply that"
            )

        record = await outcome.commit_record(resources.ledger, create_successor)
        if record.topic != _PROPOSAL_TOPIC:
            await resources.ledger.append([record])
            applied = _decode_record(record, PolicyVersion)
            if self.on_replacement is not None:
                await self.on_replacement(applied.version - 1)
            return applied
        await resources.ledger.append([record, *_create_proposal_events(record)])
        proposal = _decode_record(record, PolicyProposal)
        raise PolicyPendingError(
            f"the policy is not applied yet, because required_officers is 2 and it loosens version "
            f"{proposal.base_version}: {'; '.join(proposal.loosenings[:5])}. Another officer must "
            f"apply the same policy, or run `consentry policy approve {proposal.proposal_id}`"
        )

    async def find_proposer(
        self, user: User, policy: Policy, current: PolicyVersion
    ) -> tuple[tuple[str, ...], str | None]:
        """Return the changes that need two officers, and another officer who has proposed them."""
        if current.policy.required_officers < 2:
            return (), None
        loosenings = tuple(list_loosenings(current.policy, policy))
        proposals = await self.list_proposals(current.version) if loosenings else []
        users = (item.user for item in proposals if item.policy == policy)
        return loosenings, next((name for name in users if name != user.name), None)

    async def check_policy(self, policy: Policy) -> None:
        if postconditions := tuple(policy.list_postconditions()):
            await self._resources.engine.check_postconditions(postconditions, None)
        tables = await self._resources.tables.list_tables()
        check_names(
            policy,
            {name: [column.name for column in table.columns] for name, table in tables.items()},
            [member.name for member in self._resources.environment.roster],
        )

    async def _create_successor(
        self,
        user: User,
        policy: Policy,
        current: PolicyVersion,
        text: str | None,
        previewed_ids: tuple[str, ...] | None,
    ) -> Record:
        """Return the record of the next version, or of a proposal if that needs another officer."""
        resources = self._resources
        loosenings, first_officer = await self.find_proposer(user, policy, current)
        if loosenings and first_officer is None:
            now = resources.environment.get_time()
            proposal = PolicyProposal(current.version, policy, user.name, now, loosenings, text)
            key = f"{_PROPOSAL_PREFIX}{proposal.proposal_id}.{user.name}"
            return (await resources.ledger.read([key])).get(key) or resources.create_record(
                key, proposal, topic=_PROPOSAL_TOPIC, subject=str(current.version)
            )
        version, generation = current.version + 1, current.retention_generation
        if current.policy.retained_inputs and list_loosenings(policy, current.policy):
            generation = version
        successor = PolicyVersion(
            version, policy, user.name, first_officer, generation, text, previewed_ids
        )
        return resources.create_record(successor.key, successor, topic=AUDIT_TOPIC)


async def list_later_policies(resources: LedgerResources, version: int) -> list[Policy]:
    """Return the policy of each version after `version`."""
    last = (await resources.ledger.read_last([POLICY_PREFIX])).get(POLICY_PREFIX)
    numbers = range(version + 1, get_sequence_number(last.key) + 1 if last else 0)
    records = await resources.ledger.read([get_sequence_key(POLICY_PREFIX, n) for n in numbers])
    return [_decode_record(record, PolicyVersion).policy for record in records.values()]


def _create_proposal_events(record: Record) -> list[Record]:
    proposal = _decode_record(record, PolicyProposal)
    details = to_builtins(proposal) | {"proposal_id": proposal.proposal_id}
    event = EventRecord(_PROPOSAL_TOPIC, details.pop("user"), details)
    return [Record(f"event/{record.key}", encode(event), record.time, topic=AUDIT_TOPIC)]

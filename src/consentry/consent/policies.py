"""The version sequence of the member's policy."""

from msgspec import Struct, to_builtins

from consentry.consent.resources import Resources
from consentry.ledger.interface import Record
from consentry.model.encoding import compute_digest, decode
from consentry.model.errors import ConflictError, PolicyPendingError
from consentry.model.identity import User
from consentry.model.records import AUDIT_TOPIC, POLICY_PREFIX, EventRecord, get_sequence_key
from consentry.policy.document import Policy
from consentry.policy.loosening import list_loosenings
from consentry.policy.names import check_names

_PROPOSAL_TOPIC = "policy_proposal"  # The subject is the version that a proposal would replace


class PolicyVersion(Struct, frozen=True):
    version: int  # 0 until a policy is applied
    policy: Policy
    user: str
    proposed_by: str | None = None  # The first officer, if the version needed two
    # The last version that may be stricter than its predecessor, and so ended all retention terms
    retention_generation: int = 0
    text: str | None = None  # The YAML that `policy` was parsed from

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


class Policies:
    def __init__(self, resources: Resources) -> None:
        self._resources = resources
        self._known = PolicyVersion(0, Policy(), "")

    def get_known_policy(self, record: Record | None = None) -> PolicyVersion:
        """Return the newest version among those seen so far and `record`.

        It may be stale: use it only under a guard on its `successor_key`, or after a read.
        """
        if record is not None and record.key >= self._known.successor_key:
            self._known = decode(record.value, PolicyVersion)
        return self._known

    async def get_policy(self) -> PolicyVersion:
        records = await self._resources.ledger.read_last([POLICY_PREFIX])
        return self.get_known_policy(records.get(POLICY_PREFIX))

    async def list_proposals(self, base_version: int) -> list[PolicyProposal]:
        """Return the proposals to replace `base_version`, oldest first."""
        pages = self._resources.iter_pages(_PROPOSAL_TOPIC, subject=str(base_version))
        return [decode(record.value, PolicyProposal) async for page in pages for record in page]

    async def apply_policy(
        self,
        user: User,
        policy: Policy,
        expected_version: int | None = None,
        text: str | None = None,
    ) -> PolicyVersion:
        """Return the new version. Raises `ConflictError` unless it follows `expected_version`.

        Raises `PolicyPendingError` if it needs a second officer.
        """
        user.require_role("officer")
        resources = self._resources
        if postconditions := tuple(policy.list_postconditions()):
            await resources.engine.check_postconditions(postconditions, None)
        while True:
            current = await self.get_policy()
            base_version = current.version if expected_version is None else expected_version
            proposed_by = None
            # Otherwise the successor is chosen already, possibly for a copy of this request.
            if base_version == current.version:
                await self._check_names(policy)
                proposed_by = await self._find_first_officer(user, policy, current, text)
            if base_version <= current.version:
                key = get_sequence_key(POLICY_PREFIX, base_version + 1)
                generation = current.retention_generation
                if current.policy.retained_inputs and list_loosenings(policy, current.policy):
                    generation = base_version + 1
                proposal = PolicyVersion(
                    base_version + 1, policy, user.name, proposed_by, generation, text
                )
                chosen = await resources.ledger.decide(
                    [resources.create_record(key, proposal, topic=AUDIT_TOPIC)]
                )
                await resources.ledger.append(chosen)
                if (applied := decode(chosen[0].value, PolicyVersion)).policy == policy:
                    return applied
            if expected_version is not None:
                raise ConflictError(
                    f"the policy is no longer at version {expected_version}; merge your change "
                    "into the current version, and apply that"
                )

    async def _check_names(self, policy: Policy) -> None:
        tables = await self._resources.tables.list_tables()
        check_names(
            policy,
            {name: [column.name for column in table.columns] for name, table in tables.items()},
            [member.name for member in self._resources.environment.roster],
        )

    async def _find_first_officer(
        self, user: User, policy: Policy, current: PolicyVersion, text: str | None
    ) -> str | None:
        """Return the other officer who has proposed `policy`, or None if it needs no other."""
        if current.policy.required_officers < 2:
            return None
        loosenings = tuple(list_loosenings(current.policy, policy))
        if not loosenings:
            return None
        now = self._resources.environment.get_time()
        proposal = PolicyProposal(current.version, policy, user.name, now, loosenings, text)
        users = [p.user for p in await self.list_proposals(current.version) if p.policy == policy]
        if first_officer := next((name for name in users if name != user.name), None):
            return first_officer
        if not users:
            await self._record_proposal(proposal)
        raise PolicyPendingError(
            f"the policy is not applied yet, because required_officers is 2 and it loosens version "
            f"{current.version}: {'; '.join(loosenings[:5])}. Another officer must apply the same "
            f"policy, or run `consentry policy approve {proposal.proposal_id}`"
        )

    async def _record_proposal(self, proposal: PolicyProposal) -> None:
        resources = self._resources
        name = f"{_PROPOSAL_TOPIC}.{proposal.proposal_id}.{proposal.user}"
        details = to_builtins(proposal) | {"proposal_id": proposal.proposal_id}
        event = EventRecord(_PROPOSAL_TOPIC, details.pop("user"), details)
        subject = str(proposal.base_version)
        await resources.ledger.append(
            [
                resources.create_record(name, proposal, topic=_PROPOSAL_TOPIC, subject=subject),
                resources.create_record(f"event/{name}", event, topic=AUDIT_TOPIC),
            ]
        )

"""The version sequence of the member's policy."""

from msgspec import Struct

from consentry.consent.resources import Resources
from consentry.ledger.interface import Record
from consentry.model.encoding import decode
from consentry.model.errors import ConflictError
from consentry.model.identity import User
from consentry.model.records import AUDIT_TOPIC, POLICY_PREFIX, get_sequence_key
from consentry.policy.document import Policy


class PolicyVersion(Struct, frozen=True):
    version: int  # 0 until a policy is applied
    policy: Policy
    user: str

    @property
    def successor_key(self) -> str:
        return get_sequence_key(POLICY_PREFIX, self.version + 1)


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

    async def apply_policy(
        self, user: User, policy: Policy, expected_version: int | None = None
    ) -> int:
        """Return the new version. Raises `ConflictError` unless it follows `expected_version`."""
        user.require_role("officer")
        resources = self._resources
        if postconditions := tuple(policy.list_postconditions()):
            await resources.engine.check_postconditions(postconditions, None)
        while True:
            current_version = (await self.get_policy()).version
            base_version = current_version if expected_version is None else expected_version
            proposal = PolicyVersion(base_version + 1, policy, user.name)
            if base_version <= current_version:
                key = get_sequence_key(POLICY_PREFIX, proposal.version)
                chosen = await resources.ledger.decide(
                    [resources.create_record(key, proposal, topic=AUDIT_TOPIC)]
                )
                await resources.ledger.append(chosen)
                if decode(chosen[0].value, PolicyVersion).policy == policy:
                    return proposal.version
            if expected_version is not None:
                raise ConflictError(
                    f"the policy is no longer at version {expected_version}; apply it again"
                )

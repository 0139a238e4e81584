"""The member's active version: the highest one whose formats its nodes may write."""

from consentry.ledger.interface import Ledger, Record
from consentry.model.errors import ConflictError
from consentry.model.version import VERSION
from consentry.runtime.environment import Environment
from consentry.wire.records import get_sequence_key, get_sequence_number
from consentry.wire.versions import ACTIVE_VERSION_PREFIX, VERSION_FLOOR_PREFIX, VersionRange


class MemberVersions:
    def __init__(self, environment: Environment, ledger: Ledger) -> None:
        self._environment = environment
        self._ledger = ledger

    def get_active_version(self) -> int:
        """Return the version in the local replica, which may lag but is never too high."""
        return self._get_version(self._ledger.get_last_local(ACTIVE_VERSION_PREFIX))

    async def read_active_version(self) -> int:
        records = await self._ledger.read_last([ACTIVE_VERSION_PREFIX])
        return self._get_version(records.get(ACTIVE_VERSION_PREFIX))

    async def read_contract_versions(self) -> VersionRange:
        """Return the range that the member's catalog publishes."""
        if self.get_active_version() == (supported := self._environment.versions).highest:
            return supported
        return VersionRange(supported.lowest, await self.read_active_version())

    def get_version_floor(self) -> int:
        """Return the version that a node must support in order to start."""
        floor = self._get_version(self._ledger.get_last_local(VERSION_FLOOR_PREFIX))
        return max(floor, self.get_active_version())

    def check_boot(self) -> None:
        """Raise `ConflictError` unless this release may serve. Call this after recovery.

        Recovery copies every record that was acknowledged before this boot began.
        """
        member, supported = self._environment.member, self._environment.versions
        release = f"Consentry {VERSION} supports protocol version {supported}"
        if (floor := self.get_version_floor()) > supported.highest:
            raise ConflictError(
                f"{release}, but {member} has finalized version {floor}, or begun to. "
                "Install the later release on this node"
            )
        if (active_version := self.get_active_version()) < supported.lowest:
            raise ConflictError(
                f"{release}, but the active version of {member} is {active_version}. "
                "Install the previous release, and run `consentry upgrade finalize` first"
            )

    def record_initial_version(self, is_first_boot: bool) -> None:
        """Without this record, a later release could not tell that it follows too early.

        A new member has no release to roll back to, so it starts at the highest version.
        """
        if self._ledger.get_last_local(ACTIVE_VERSION_PREFIX) is None:
            supported = self._environment.versions
            version = supported.highest if is_first_boot else supported.lowest
            key = get_sequence_key(ACTIVE_VERSION_PREFIX, version)
            self._ledger.publish([Record(key, b"", self._environment.get_time())])

    def _get_version(self, record: Record | None) -> int:
        return get_sequence_number(record.key) if record else self._environment.versions.lowest

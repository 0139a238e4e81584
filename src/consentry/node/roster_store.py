"""The member's roster: a sequence of versions in its ledger.

Version 0 is the file in the node's directory. `roster/<n>` holds the whole of version n.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from consentry.contracts.validation import MEMBER, NAME_COUNT_MAX, check_count
from consentry.ledger.interface import Ledger, Record
from consentry.ledger.requests import (
    UNRECORDED,
    RequestOutcome,
    add_audit_listener,
    publish_missing_records,
)
from consentry.ledger.storage.schema import NODE_COUNTS
from consentry.model.encoding import decode, encode
from consentry.model.errors import ConflictError, InvalidRequestError, NotFoundError
from consentry.model.files import read_versioned_file, write_versioned_file
from consentry.model.identity import MemberInfo, NodeAddress, Roster, User
from consentry.model.membership import (
    KEY_COUNT_MAX,
    RosterChange,
    RosterEntry,
    RosterView,
    check_not_diverged,
    compute_member_fingerprint,
    is_successor,
    retain_expiring_keys,
)
from consentry.node.config import ROSTER_FILE_NAME
from consentry.runtime.environment import Environment
from consentry.transport.addresses import split_address
from consentry.transport.interface import Peer, Request, Transport
from consentry.wire.records import (
    AUDIT_TOPIC,
    ROSTER_PREFIX,
    EventRecord,
    RosterVersion,
    get_sequence_key,
    get_sequence_number,
)

_RESERVED_NAMES = ("alliance", "attached")  # Schemas in SQL
_VERIFY_KEY_BYTES = 32
_DOCUMENT_BYTES_MAX = 32 * 1024
_NOTIFICATION_TIMEOUT_SECONDS = 2.0
# A version stores every document, so the period of a burst of versions grows with the roster.
_BURST_VERSION_COUNT = 3
_BURST_SECONDS_PER_MEMBER = 0.2
_BURST_SECONDS_MAX = 6.0  # Below the timeout of an announcement


class RefreshRoster(Request[None], frozen=True):
    """Tells a node of the same member to read the current roster."""

    tag = "RefreshRoster"
    is_internal = True


def write_bootstrap_roster(directory: Path, members: Sequence[MemberInfo]) -> None:
    write_versioned_file(directory / ROSTER_FILE_NAME, RosterVersion(0, tuple(members)))


def read_bootstrap_roster(directory: Path) -> tuple[MemberInfo, ...]:
    return read_versioned_file(directory / ROSTER_FILE_NAME, RosterVersion).members


def check_member(member: MemberInfo) -> None:
    """Check every field of `member` except its certificate."""
    MEMBER.check_name("member", member.name)
    if member.name in _RESERVED_NAMES:
        raise InvalidRequestError(f"the member name {member.name!r} is reserved")
    if len(member.nodes) not in NODE_COUNTS:
        raise InvalidRequestError(f"a member has 1, 3 or 5 nodes, not {len(member.nodes)}")
    if len(encode(member)) > _DOCUMENT_BYTES_MAX:
        raise InvalidRequestError(
            f"the document of {member.name} is over {_DOCUMENT_BYTES_MAX} bytes"
        )
    check_count("keys", member.keys, KEY_COUNT_MAX)
    if {len(member.verify_key), *(len(key.verify_key) for key in member.keys)} != {
        _VERIFY_KEY_BYTES
    }:
        raise InvalidRequestError(f"verify_key must have {_VERIFY_KEY_BYTES} bytes")
    active_indexes = {key.index for key in member.list_keys() if key.end_version is None}
    if active_indexes != set(range(len(member.nodes))):
        raise InvalidRequestError(f"each node of {member.name}, and no other, needs an active key")
    for node in member.nodes:
        split_address(node.peer_address)
        split_address(node.data_address)


class RosterStore:
    """Keeps `environment.roster`, which starts as version 0, at the latest known version."""

    def __init__(self, environment: Environment, transport: Transport, ledger: Ledger) -> None:
        self._environment = environment
        self._transport = transport
        self._ledger = ledger
        self._bootstrap = self._current = RosterVersion(0, tuple(environment.roster))
        self._provisioned = environment.roster.get_member(environment.member)
        self._overrides: dict[int, NodeAddress] = {}  # By index of a node of this member
        self._latest_documents: dict[tuple[str, bytes], MemberInfo] = {}  # Of all versions, by id
        self._applied_at: deque[float] = deque(maxlen=_BURST_VERSION_COUNT)  # By the loop's clock
        self._notified_version = -1
        self._adoption_lock = asyncio.Lock()
        ledger.add_listener(ROSTER_PREFIX, self._apply_record)
        add_audit_listener(ledger, ROSTER_PREFIX, _create_events)
        transport.register(RefreshRoster, self._handle_refresh)

    def load_local(self) -> None:
        """Apply the local replica's latest version, which is current just after recovery."""
        if (record := self._ledger.get_last_local(ROSTER_PREFIX)) is not None:
            # The previous version has the entries of the members that the latest one removed.
            previous_key = get_sequence_key(ROSTER_PREFIX, get_sequence_number(record.key) - 1)
            self._apply_record(self._ledger.get_local(previous_key))
            self._apply_record(record)
        documents: dict[str, MemberInfo] = {}
        for version in range(1, self._current.version + 1):  # A crash may have preceded its event.
            if record := self._ledger.get_local(get_sequence_key(ROSTER_PREFIX, version)):
                publish_missing_records(self._ledger, _create_events(record))
                members = decode(record.value, RosterVersion).members
                documents |= {member.name: member for member in members}
                self._remember_documents(members)
        roster = self._environment.roster
        roster.former_members |= {name: m for name, m in documents.items() if name not in roster}

    def get_provisioned_addresses(self) -> tuple[NodeAddress, ...]:
        """Return this member's addresses as of the creation of this node's directory."""
        return self._get_own_addresses(self._bootstrap)

    def set_provisioned_document(self, document: MemberInfo) -> None:
        """Use the `document` in this node's directory, unless the ledger has one as recent."""
        self._provisioned = document
        self._update_roster()

    def get_provisioned_document(self) -> MemberInfo:
        return self._provisioned

    def get_own_document(self) -> MemberInfo:
        return self._get_own_document(self._current)

    def list_documents(self) -> list[MemberInfo]:
        """Unlike those of `environment.roster`, these have no overridden address."""
        own = self.get_own_document()
        return [own if item.name == own.name else item for item in self._current.members]

    def is_later(self, document: MemberInfo) -> bool:
        """Return whether the current roster version has an earlier document of that member."""
        known = (item for item in self._current.members if item.name == document.name)
        return any(item.version < document.version for item in known)

    def find_document(self, name: str) -> MemberInfo | None:
        return next((item for item in self.list_documents() if item.name == name), None)

    def list_superseding_documents(self) -> list[MemberInfo]:
        """Return the documents of earlier roster versions that are later than the current ones."""
        pairs = ((item, self._get_latest_document(item)) for item in self._current.members)
        return [latest for item, latest in pairs if latest != item and is_successor(latest, item)]

    def get_adoption_delay(self) -> float:
        """Return the seconds after which the member has the capacity for another version."""
        if len(self._applied_at) < _BURST_VERSION_COUNT:
            return 0.0
        seconds = min(_BURST_SECONDS_PER_MEMBER * len(self._current.members), _BURST_SECONDS_MAX)
        return max(self._applied_at[0] + seconds - asyncio.get_running_loop().time(), 0.0)

    async def adopt_documents(
        self, documents: Sequence[MemberInfo], user: str = "", outcome: RequestOutcome = UNRECORDED
    ) -> None:
        """Return once a majority has each of the verified `documents` that succeeds the known one.

        Each call may write the whole roster, so peers' documents go through `DocumentAdoptions`.
        """

        async def create_successor() -> Record:
            last = (await self._ledger.read_last([ROSTER_PREFIX])).get(ROSTER_PREFIX)
            base = decode(last.value, RosterVersion) if last else self._bootstrap
            members, changes = {member.name: member for member in base.members}, {}
            for document in documents:
                check_member(document)
                known = members.get(document.name)
                if document.name == self._provisioned.name and not self._has_own_size(document):
                    continue  # This node is from before a resize, and its quorums are fixed.
                if (
                    known
                    and _is_same_member(known, document)
                    and known.version < document.version
                    and (is_successor(document, known) or self._is_own_resize(document, known))
                ):
                    members[document.name] = document
                    changes[document.name] = _describe_document(
                        document, Roster(base.members).get_member(document.name)
                    )
            if last is not None and not changes:
                return last
            version = base.version + 1
            event = EventRecord("roster_change", user, {"version": version, "documents": changes})
            value = encode(RosterVersion(version, tuple(members.values()), event))
            key = get_sequence_key(ROSTER_PREFIX, version)
            return Record(key, value, self._environment.get_time())

        if not await self._are_adopted(documents):
            async with self._adoption_lock:  # Concurrent proposals would each write the roster.
                if not await self._are_adopted(documents):
                    await self._commit_version(outcome, create_successor)
        if self._notified_version < self._current.version:
            await self._notify_nodes()

    async def _are_adopted(self, documents: Sequence[MemberInfo]) -> bool:
        last = await self._refresh()
        is_stored = last is not None and get_sequence_number(last.key) == self._current.version
        return is_stored and not any(map(self.is_later, documents))

    def override_address(self, index: int, address: NodeAddress | None) -> None:
        """Reach this member's node `index` at `address`, until the roster gives it a new one."""
        self._overrides.pop(index, None)
        if address not in (None, self._get_own_addresses(self._current)[index]):
            assert address is not None
            self._overrides[index] = address
        self._update_roster()

    def is_overridden(self, index: int) -> bool:
        return index in self._overrides

    async def get_roster(self) -> RosterView:
        """Return a version that is no older than any acknowledged change."""
        await self._refresh()
        return _create_view(self._current)

    async def apply_change(
        self, user: User, change: RosterChange, outcome: RequestOutcome = UNRECORDED
    ) -> RosterView:
        """Record the next version, and return once every reachable node has applied it."""
        user.require_role("admin")

        async def create_successor() -> Record:
            base = await self._read_version(change.expected_version)
            proposal = self._create_version(base, user, change)
            last = (await self._ledger.read_last([ROSTER_PREFIX])).get(ROSTER_PREFIX)
            if last is not None:  # Version 0 differs per node, so it always gets a successor.
                current = decode(last.value, RosterVersion)
                # A change without effect also takes a version, which bars a delayed older change.
                if current.version != base.version:
                    if current.members == proposal.members:  # A retry without a `request_id`
                        return last
                    raise ConflictError(
                        f"the roster was changed concurrently to version {current.version}; "
                        "review it and repeat the change"
                    )
            key = get_sequence_key(ROSTER_PREFIX, proposal.version)
            return Record(key, encode(proposal), self._environment.get_time())

        return _create_view(await self._commit_version(outcome, create_successor))

    def _is_own_resize(self, document: MemberInfo, recorded: MemberInfo) -> bool:
        """A node cannot run under a document of another size than its directory's."""
        return document.name == self._provisioned.name and not self._has_own_size(recorded)

    def _remember_documents(self, documents: Sequence[MemberInfo]) -> None:
        for document in documents:
            if document.version >= self._get_latest_document(document).version:
                self._latest_documents[document.name, document.verify_key] = document
            retain_expiring_keys(self._environment.roster, document)

    def _get_latest_document(self, document: MemberInfo) -> MemberInfo:
        """Return the latest recorded document of the same member, or `document` if none is."""
        latest = self._latest_documents.get((document.name, document.verify_key), document)
        return latest if _is_same_member(latest, document) else document

    def _has_own_size(self, document: MemberInfo) -> bool:
        return len(document.nodes) == len(self._provisioned.nodes)

    async def _commit_version(
        self, outcome: RequestOutcome, create_successor: Callable[[], Awaitable[Record]]
    ) -> RosterVersion:
        record = await outcome.commit_record(self._ledger, create_successor)
        await self._ledger.append([record, *_create_events(record)])
        self._apply_record(record)
        await self._notify_nodes()
        return decode(record.value, RosterVersion)

    async def _read_version(self, version: int) -> RosterVersion:
        if version == 0:
            return self._bootstrap
        key = get_sequence_key(ROSTER_PREFIX, version)
        record = (await self._ledger.read([key])).get(key)
        if record is None:
            raise ConflictError(f"expected_version={version} is not a version of the roster")
        return decode(record.value, RosterVersion)

    def _create_version(
        self, base: RosterVersion, user: User, change: RosterChange
    ) -> RosterVersion:
        members = {member.name: member for member in base.members}
        check_count("add", change.add, NAME_COUNT_MAX)
        for name in change.remove:
            if name == self._environment.member:
                raise InvalidRequestError(f"{name} cannot remove itself from its roster")
            if members.pop(name, None) is None:
                raise NotFoundError(f"member {name!r} is not in the roster")
        documents = {}
        for entry in change.add:
            _check_entry(entry)
            if entry.member.name == self._provisioned.name and not self._has_own_size(entry.member):
                raise ConflictError("only `consentry member resize` changes the own node count")
            _check_conflicts(entry.member, members)
            document = entry.member
            if document.name not in members:  # A former member's file may have been superseded.
                latest = self._get_latest_document(document)
                if not is_successor(document, latest):
                    documents[document.name] = _describe_document(latest, document)
                    document = latest
            members[document.name] = document
        check_count("roster", members, NAME_COUNT_MAX)
        details = {
            "version": base.version + 1,
            "added": {entry.member.name: entry.fingerprint for entry in change.add},
            "removed": change.remove,
            **({"documents": documents} if documents else {}),
        }
        event = EventRecord("roster_change", user.name, details)
        return RosterVersion(base.version + 1, tuple(members.values()), event)

    async def _notify_nodes(self) -> None:
        """A node that misses this learns of the version from the ledger's anti-entropy."""
        version = self._current.version
        calls = [
            self._transport.call(node, RefreshRoster(), _NOTIFICATION_TIMEOUT_SECONDS)
            for node in self._transport.rank_nodes(self._environment.member)
        ]
        await asyncio.gather(*calls, return_exceptions=True)
        self._notified_version = max(self._notified_version, version)

    async def _handle_refresh(self, peer: Peer, request: RefreshRoster) -> None:
        await self._refresh()

    async def _refresh(self) -> Record | None:
        record = (await self._ledger.read_last([ROSTER_PREFIX])).get(ROSTER_PREFIX)
        self._apply_record(record)
        return record

    def _apply_record(self, record: Record | None) -> None:
        if record is None:
            return
        version = decode(record.value, RosterVersion)
        self._remember_documents(version.members)
        if version.version > self._current.version:
            old, new = map(self._get_own_addresses, (self._current, version))
            self._overrides = {
                index: address
                for index, address in self._overrides.items()
                if old[index] == new[index]
            }
            self._current = version
            if self._ledger.is_active:
                self._applied_at.append(asyncio.get_running_loop().time())
            self._update_roster()

    def _get_own_addresses(self, version: RosterVersion) -> tuple[NodeAddress, ...]:
        return self._get_own_document(version).nodes

    def _get_own_document(self, version: RosterVersion) -> MemberInfo:
        recorded = Roster(version.members).get_member(self._environment.member)
        document = self._provisioned
        is_later = document.version > recorded.version and (
            is_successor(document, recorded) or self._is_own_resize(document, recorded)
        )
        return document if is_later else recorded

    def _update_roster(self) -> None:
        addresses = dict(enumerate(self._get_own_addresses(self._current))) | self._overrides
        self._environment.roster.version = self._current.version
        self._environment.roster.replace_members(
            replace(member, nodes=tuple(addresses.values()))
            if member.name == self._environment.member
            else member
            for member in self.list_documents()
        )


def _create_events(record: Record) -> list[Record]:
    version = decode(record.value, RosterVersion)
    key = get_sequence_key("event/roster.", version.version)
    return [Record(key, encode(version.event), record.time, topic=AUDIT_TOPIC)]


def _describe_document(document: MemberInfo, previous: MemberInfo) -> dict[str, object]:
    return {
        "version": document.version,
        "fingerprint": compute_member_fingerprint(document),
        "revoked_nodes": list(map(str, document.list_revoked_nodes(previous.version))),
    }


def _create_view(version: RosterVersion) -> RosterView:
    members = sorted(version.members, key=lambda member: member.name)
    entries = (RosterEntry(member, compute_member_fingerprint(member)) for member in members)
    return RosterView(version.version, tuple(entries))


def _check_entry(entry: RosterEntry) -> None:
    # Imported on demand: `cryptography` would add several megabytes to every idle node.
    from consentry.node.certificates import check_authority

    check_member(entry.member)
    if entry.fingerprint != compute_member_fingerprint(entry.member):
        raise InvalidRequestError(
            f"the member file of {entry.member.name} does not match the given fingerprint; "
            "ask that member to confirm both"
        )
    check_authority(entry.member.ca_certificate)


def _is_same_member(first: MemberInfo, second: MemberInfo) -> bool:
    return (first.ca_certificate, first.verify_key) == (second.ca_certificate, second.verify_key)


def _check_conflicts(member: MemberInfo, members: dict[str, MemberInfo]) -> None:
    """Allow a new member with keys of its own, or new addresses for an existing one."""
    for other in members.values():
        has_same_keys = (
            other.ca_certificate == member.ca_certificate,
            other.verify_key == member.verify_key,
        )
        if other.name != member.name:
            if any(has_same_keys):
                raise ConflictError(f"{member.name} has the authority or key of {other.name}")
        elif all(has_same_keys) and member.version < other.version:
            raise ConflictError(
                f"the file of {member.name} has version {member.version}, and the roster already "
                f"has version {other.version}"
            )
        elif not all(has_same_keys) or (
            len(other.nodes) != len(member.nodes) and other.version == member.version
        ):
            raise ConflictError(
                f"{member.name} is in the roster with other keys or another node count; "
                "remove it first"
            )
        elif member.version > other.version:
            check_not_diverged(member, other)

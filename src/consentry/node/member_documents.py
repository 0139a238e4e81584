"""Announces this member's document, and adopts those of its peers. See docs/keys.md."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from consentry.consent.resources.peers import PeerResources
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.model.encoding import compute_digest
from consentry.model.errors import ConflictError, ConsentryError
from consentry.model.identity import MemberInfo, NodeId, User
from consentry.model.membership import (
    KeyStatus,
    are_diverged,
    check_not_diverged,
    verify_member_document,
    verify_successor,
)
from consentry.node.document_adoptions import DocumentAdoptions
from consentry.node.roster_store import RosterStore, check_member
from consentry.runtime.rate_limit import RateLimiter
from consentry.runtime.task_index import TaskIndex
from consentry.runtime.tasks import Backoff, retry_while_unavailable
from consentry.transport.hedging import call_member
from consentry.transport.interface import Peer, Request
from consentry.wire.records import get_sequence_key, get_sequence_number

_TURN_SECONDS = 2.0  # Lets one node announce for all
_RETRY_SECONDS_MAX = 10.0
_AFFINITY = ""  # Prefers node 0, so that concurrent announcements join one batch
_FETCH_INTERVAL_SECONDS = 1.0
# Each adoption stores the whole roster again, and fails the permits and releases under way.
_ADOPTION_INTERVAL_SECONDS = 60
_ADOPTION_BURST_COUNT = 30


class AnnounceDocument(Request[None], frozen=True):
    """Succeeds once the callee's member refuses the keys that `document` has ended."""

    tag = "AnnounceDocument"
    document: MemberInfo
    confirmed_version: int  # The callee has already stopped the nodes revoked up to this version


class GetDocuments(Request[tuple[MemberInfo, ...]], frozen=True):
    """Returns the callee's documents that are later than `versions`, which is by member id."""

    tag = "GetDocuments"
    versions: dict[bytes, int]


class MemberDocuments:
    def __init__(
        self,
        resources: PeerResources,
        roster_store: RosterStore,
        close_node_permits: Callable[[list[NodeId]], Awaitable[None]],
    ) -> None:
        self._resources = resources
        self._roster_store = roster_store
        self._close_node_permits = close_node_permits
        self._announcements = TaskIndex[None](resources.tasks)  # By member and version
        self._fetches = TaskIndex[None](resources.tasks)  # By member
        self._upkeep = TaskIndex[None](resources.tasks)  # By the documents that a task records
        self._adoptions = DocumentAdoptions(roster_store, resources.tasks)
        self._member_names: set[str] = set()
        self._peer_documents: dict[str, MemberInfo] = {}  # This member's, as each peer last had it
        self._admitted_versions: dict[str, int] = {}  # So that a repetition is not charged
        self._limiter = RateLimiter(
            1,
            lambda: asyncio.get_running_loop().time(),
            _ADOPTION_BURST_COUNT * _ADOPTION_INTERVAL_SECONDS,
            f"1/{_ADOPTION_INTERVAL_SECONDS} of a key change",
        )

    def start(self) -> None:
        resources = self._resources
        resources.transport.register(AnnounceDocument, self._handle_announcement)
        resources.transport.register(GetDocuments, self._handle_get)
        resources.hold.fetch_documents = self._fetch_documents
        resources.signer.on_unknown_key = self._start_fetch
        resources.environment.roster.add_listener(self._observe_roster)
        self._member_names = {member.name for member in resources.environment.roster}
        self._observe_roster()

    def get_status(self) -> KeyStatus:
        """Return this node's view. Its replica may lack a confirmation."""
        document = self._roster_store.get_own_document()
        names = [member.name for member in self._resources.environment.roster]
        unconfirmed = sorted(name for name in names if not self._has_confirmed(name, document))
        others = (self._roster_store.get_provisioned_document(), *self._peer_documents.values())
        diverged = (item for item in dict.fromkeys(others) if are_diverged(item, document))
        peers = set(names) - {self._resources.member}
        created_at = max(key.created_at or 0.0 for key in document.list_keys())
        may_be_outdated = (
            not self._resources.ledger.is_active
            or self._resources.hold.epoch / 1000 > created_at
            or 0 < len(peers) == len(peers.intersection(unconfirmed))  # They may refuse its keys.
        )
        return KeyStatus(document, tuple(unconfirmed), tuple(diverged), may_be_outdated)

    async def publish_document(
        self,
        user: User,
        document: MemberInfo,
        timeout_seconds: float,
        outcome: RequestOutcome = UNRECORDED,
    ) -> KeyStatus:
        """Record this member's `document`, and wait up to `timeout_seconds` for confirmations."""
        user.require_role("admin")
        store = self._roster_store
        verify_successor(document, store.get_own_document())
        await store.adopt_documents([document], user.name, outcome)
        if (current := store.get_own_document()) != document:
            raise ConflictError(
                f"version {document.version} of the document of {document.name} does not follow "
                f"the current one, which has version {current.version}"
            )
        if tasks := self._start_announcements():
            await asyncio.wait(tasks, timeout=timeout_seconds)
        return self.get_status()

    def _observe_roster(self) -> None:
        resources = self._resources
        names = {member.name for member in resources.environment.roster}
        # After a restore, the file of an added member may precede a confirmed document.
        if resources.hold.epoch and not names <= self._member_names:
            for name in sorted(names - {resources.member}):
                resources.tasks.start(self._try_fetch_documents(name))
        self._member_names = names
        if documents := self._roster_store.list_superseding_documents():
            adopt = partial(self._adoptions.adopt_documents, documents)
            retry = partial(retry_while_unavailable, resources.environment.random, adopt)
            self._upkeep.ensure_task(tuple(documents), retry)
        self._schedule_announcements()

    def _schedule_announcements(self) -> None:
        resources = self._resources

        async def announce_in_turn() -> None:
            await asyncio.sleep(_TURN_SECONDS * resources.environment.node.index)
            # The node's directory may have a later document than the ledger.
            adopt = partial(self._roster_store.adopt_documents, [document])
            await retry_while_unavailable(resources.environment.random, adopt)
            if self._roster_store.get_own_document() == document:
                self._start_announcements()

        status = self.get_status()
        document = status.document
        if status.unconfirmed_members:
            self._upkeep.ensure_task((document, status.unconfirmed_members), announce_in_turn)

    def _start_announcements(self) -> list[asyncio.Task[None]]:
        status = self.get_status()
        return [
            self._announcements.ensure_task(
                (name, status.document.version), partial(self._announce, name, status.document)
            )
            for name in status.unconfirmed_members
        ]

    async def _announce(self, member: str, document: MemberInfo) -> None:
        resources = self._resources
        backoff = Backoff(resources.environment.random, 0.1, _RETRY_SECONDS_MAX)
        loop = asyncio.get_running_loop()
        fetch_at = loop.time() + _RETRY_SECONDS_MAX
        while self._roster_store.get_own_document() == document:
            if member not in resources.environment.roster or self._has_confirmed(member, document):
                return
            key = get_sequence_key(self._get_confirmation_prefix(member), document.version)
            request = AnnounceDocument(document, self._get_confirmed_version(member))
            with suppress(ConsentryError):
                # Release 0.6.0 adopts any later version, and a rollback may still be undetected.
                await self._fetch_documents(member, is_own_only=True)
                if self._roster_store.get_own_document() != document:
                    return  # The comparison was with its successor.
                await call_member(resources.transport, member, request, affinity=_AFFINITY)
                return await resources.ledger.append([resources.create_record(key, None)])
            if loop.time() >= fetch_at:  # If both members have moved, only a third knows where to.
                self._start_fetch(member)
                fetch_at = loop.time() + _RETRY_SECONDS_MAX
            await backoff.sleep()

    def _has_confirmed(self, member: str, document: MemberInfo) -> bool:
        """Operators exchange the first version as a file."""
        return document.version <= 1 or document.version <= self._get_confirmed_version(member)

    def _get_confirmed_version(self, member: str) -> int:
        record = self._resources.ledger.get_last_local(self._get_confirmation_prefix(member))
        return get_sequence_number(record.key) if record else 0

    def _get_confirmation_prefix(self, member: str) -> str:
        member_id = self._resources.environment.roster.get_member(member).verify_key
        return f"document_confirmed/{member}.{compute_digest(member_id)[:16]}/"

    async def _handle_announcement(self, peer: Peer, request: AnnounceDocument) -> None:
        document = request.document
        self._admit_document(document, peer.member)
        await self._adoptions.adopt_documents([document])
        if (known := self._roster_store.find_document(document.name)) is not None:
            check_not_diverged(document, known)
        if nodes := document.list_revoked_nodes(request.confirmed_version):
            await self._close_node_permits(nodes)

    def _admit_document(self, document: MemberInfo, member: str) -> None:
        known = self._resources.environment.roster.get_member(member)
        verify_member_document(document, known)
        check_member(document)
        check_not_diverged(document, self._roster_store.find_document(member) or known)
        if document.version > self._admitted_versions.get(member, known.version):
            self._limiter.acquire(member, _ADOPTION_INTERVAL_SECONDS)
            self._admitted_versions[member] = document.version

    def _handle_get(self, peer: Peer, request: GetDocuments) -> tuple[MemberInfo, ...]:
        return tuple(
            document
            for document in self._roster_store.list_documents()
            if document.version > request.versions.get(document.verify_key, document.version)
        )

    async def _fetch_documents(self, member: str, *, is_own_only: bool = False) -> None:
        """Any member can supply any document, since its root has signed it.

        `is_own_only` omits other members' documents, whose adoption can take several seconds.
        Raises `ConflictError` if `member` knows keys of this member that a restore has lost.
        """
        resources, roster = self._resources, self._resources.environment.roster
        own_id = roster.get_member(resources.member).verify_key
        versions = {} if is_own_only else {item.verify_key: item.version for item in roster}
        request = GetDocuments(versions | {own_id: 0})
        documents = []
        for document in await call_member(resources.transport, member, request):
            with suppress(ConsentryError):  # One member's document must not block the others.
                if document.name == resources.member:
                    verify_member_document(document, roster.get_member(resources.member))
                    self._peer_documents[member] = document
                    if document.version <= self._roster_store.get_own_document().version:
                        continue
                self._admit_document(document, document.name)
                documents.append(document)
        if documents:
            await self._adoptions.adopt_documents(documents)
        if (peer_document := self._peer_documents.get(member)) is not None:
            check_not_diverged(self._roster_store.get_own_document(), peer_document)

    async def _try_fetch_documents(self, member: str) -> bool:
        with suppress(ConsentryError):
            await self._fetch_documents(member)
            return True
        return False

    def _start_fetch(self, member: str) -> None:
        async def fetch_and_wait() -> None:
            if not await self._try_fetch_documents(member):  # It may have other addresses now.
                resources = self._resources
                names = {item.name for item in resources.environment.roster}
                if others := sorted(names - {member, resources.member}):
                    await self._try_fetch_documents(resources.environment.random.choice(others))
            await asyncio.sleep(_FETCH_INTERVAL_SECONDS)  # Bounds the cost of forged key ids

        self._fetches.ensure_task(member, fetch_and_wait)

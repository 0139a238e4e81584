"""The status and the finalization of a member's upgrade. See docs/protocol.md."""

import asyncio
from contextlib import suppress
from typing import ClassVar

from consentry.ledger.intents import Write
from consentry.ledger.interface import Ledger, Record
from consentry.ledger.requests import UNRECORDED, RequestOutcome
from consentry.membership.versions import MemberVersions
from consentry.model.encoding import encode
from consentry.model.errors import ConflictError, UnavailableError
from consentry.model.identity import NodeId, User
from consentry.model.version import VERSION
from consentry.runtime.environment import Environment
from consentry.transport.interface import Peer, Request, Transport
from consentry.wire.records import AUDIT_TOPIC, EventRecord, get_sequence_key
from consentry.wire.upgrades import FINALIZE_STEP, NodeRelease, UpgradeStatus
from consentry.wire.versions import ACTIVE_VERSION_PREFIX, VERSION_FLOOR_PREFIX

_POLL_TIMEOUT_SECONDS = 2.0


class GetRelease(Request[NodeRelease], frozen=True):
    tag = "GetRelease"
    is_internal: ClassVar[bool] = True


class Upgrades:
    def __init__(
        self,
        environment: Environment,
        transport: Transport,
        ledger: Ledger,
        *,
        is_first_boot: bool = False,
    ) -> None:
        """`is_first_boot` states that no earlier boot has used this node's replica."""
        self._is_first_boot = is_first_boot
        self._environment = environment
        self._transport = transport
        self._ledger = ledger
        self.versions = MemberVersions(environment, ledger)

    def start(self) -> None:
        """Raise `ConflictError` unless this release may serve. Call this after recovery."""
        self.versions.check_boot()
        self.versions.record_initial_version(self._is_first_boot)
        self._transport.register(GetRelease, self._handle_get_release)

    def _handle_get_release(self, peer: Peer, request: GetRelease) -> NodeRelease:
        return NodeRelease(str(self._environment.node), VERSION, self._environment.versions)

    async def get_status(self) -> UpgradeStatus:
        nodes = await self._poll_nodes()
        active_version = await self.versions.read_active_version()
        return create_status(active_version, self.versions.get_version_floor(), nodes)

    async def finalize_upgrade(
        self, user: User, version: int, outcome: RequestOutcome = UNRECORDED
    ) -> UpgradeStatus:
        """Make `version` active. A repetition completes an interrupted call."""

        async def check_request() -> int:
            active_version = await self.versions.read_active_version()
            if version > active_version and (
                obstacle := _find_obstacle(await self._poll_nodes(), version)
            ):
                raise ConflictError(f"cannot finalize version {version}. {obstacle}")
            return active_version

        async def record_step(prefix: str, kind: str) -> None:
            now = self._environment.get_time()
            record = Record(get_sequence_key(prefix, version), b"", now)
            details = {"previous_version": previous_version, "version": version}
            value = encode(EventRecord(kind, user.name, details))
            event = Record(f"event/{kind}.{version}", value, now, topic=AUDIT_TOPIC)
            await outcome.authorize_write(Write((record,), (event,)))
            await self._ledger.append([record, event])

        previous_version = await outcome.decide_checks(check_request, int)
        if version > await self.versions.read_active_version():
            await record_step(VERSION_FLOOR_PREFIX, "upgrade_finalizing")
            # A node may have been rolled back since it answered. Either that boot finds the floor
            # and does not serve, or it began earlier and this poll finds it.
            if obstacle := _find_obstacle(await self._poll_nodes(), version):
                raise UnavailableError(f"version {version} is not active yet. {obstacle}")
            await record_step(ACTIVE_VERSION_PREFIX, "upgrade_finalized")
        return await self.get_status()

    async def _poll_nodes(self) -> tuple[NodeRelease, ...]:
        async def poll_node(node: NodeId) -> NodeRelease:
            with suppress(UnavailableError):
                return await self._transport.call(node, GetRelease(), _POLL_TIMEOUT_SECONDS)
            return NodeRelease(str(node))

        nodes = self._environment.roster.get_member(self._environment.member).node_ids
        return tuple(await asyncio.gather(*map(poll_node, nodes)))


def _find_obstacle(nodes: tuple[NodeRelease, ...], version: int) -> str | None:
    """Return what an operator must do before `version` can become active."""
    if names := [item.node for item in nodes if item.versions is None]:
        return f"Start or replace {', '.join(names)}, whose version is unknown."
    if names := [item.node for item in nodes if item.versions and version not in item.versions]:
        return f"Install a release with version {version} on {', '.join(names)}, one at a time."
    return None


def create_status(
    active_version: int, version_floor: int, nodes: tuple[NodeRelease, ...]
) -> UpgradeStatus:
    highest_versions = (item.versions.highest for item in nodes if item.versions)
    target_version = max(active_version, version_floor, *highest_versions)
    is_pending = target_version > active_version
    obstacle = _find_obstacle(nodes, target_version)
    return UpgradeStatus(
        active_version=active_version,
        target_version=target_version,
        can_finalize=is_pending and obstacle is None,
        can_roll_back=is_pending and version_floor < target_version,
        next_step=obstacle or (FINALIZE_STEP if is_pending else ""),
        nodes=nodes,
    )

"""The production implementation of `Transport`."""

import asyncio
import zlib
from collections import Counter
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from functools import partial
from time import monotonic
from typing import Any

from consentry.model.errors import ConsentryError, UnavailableError
from consentry.model.identity import MemberInfo, NodeId, Roster
from consentry.runtime.cpu import SchedulingMeter
from consentry.runtime.isolation import IsolationDetector
from consentry.runtime.liveness import FailureDetector, Health, LoadEstimate
from consentry.runtime.overload import HedgeBudget
from consentry.transport.dispatch import Dispatcher, Handler
from consentry.transport.handshakes import HandshakeThreads
from consentry.transport.inbound import Server
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Lane, Peer, Request, ResponseT
from consentry.transport.outbound import Link
from consentry.transport.pending import PendingCalls, complete_future
from consentry.transport.tls import TlsIdentity

_LOCAL_CONNECTION_ID = 0
_WITNESS_COUNT = 3
_HEALTH_CHECK_SECONDS = 0.1


class TlsTransport:
    """Calls and serves the nodes in `roster`. Must be created inside the running loop."""

    def __init__(self, node: NodeId, roster: Roster, identity: TlsIdentity) -> None:
        self._node = node
        self._roster = roster
        self._identity = identity
        self._loop = asyncio.get_running_loop()
        self._dispatcher = Dispatcher(node.member)
        self._scheduling = SchedulingMeter()
        self.is_ledger_impaired: Callable[[], bool] = bool
        self.get_local_load: Callable[[], int] = int
        self._server = Server(identity, self._dispatcher, self._get_health, self._get_load_for)
        self._local_peer = Peer(node, _LOCAL_CONNECTION_ID)
        self._local_calls = PendingCalls(node)
        self._links: dict[NodeId, Link] = {}
        self._node_ids: dict[str, list[NodeId]] = {}
        self._call_counts: Counter[tuple[str, str]] = Counter()
        self._load = LoadEstimate()
        self._handshakes = HandshakeThreads()
        self._members = self._get_members()
        self._is_closed = False
        self._isolation = IsolationDetector(self._list_witnesses, self._load)
        self._health = Health.HEALTHY
        self._health_check_time = 0.0
        self.hedge_budget = HedgeBudget()
        roster.add_listener(self._apply_roster)

    def register(self, request_type: type[Request[Any]], handler: Handler) -> None:
        self._dispatcher.register(request_type, handler)

    def listen(self, host: str, port: int) -> int:
        """Start serving, and return the bound port."""
        return self._server.listen(host, port)

    def close(self) -> None:
        self._is_closed = True
        self._server.close()
        self._scheduling.close()
        self._isolation.close()
        self._dispatcher.cancel_handlers()
        self._local_calls.fail_all("the node is stopping")
        while self._links:
            self._links.popitem()[1].abort("the node is stopping")

    def call(
        self,
        node: NodeId,
        request: Request[ResponseT],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> asyncio.Future[ResponseT]:
        future: asyncio.Future[ResponseT] = self._loop.create_future()
        if node == self._node:
            call_id = self._local_calls.add(future, type(request), timeout_seconds)
            respond = partial(self._local_calls.finish, call_id)
            self._dispatcher.dispatch(self._local_peer, request, respond)
            return future
        scope = "internal" if node.member == self._node.member else "external"
        self._call_counts[scope, request.tag] += 1
        try:
            self._get_link(node).send_request(request, future, timeout_seconds)
        except ConsentryError as error:
            # Deferred, so that a caller's retry loop always yields to the event loop.
            # The traceback would keep the payload in a reference cycle with `future`.
            self._loop.call_soon(complete_future, future, error.with_traceback(None))
        return future

    def get_call_counts(self) -> Mapping[tuple[str, str], int]:
        """Return the calls to other nodes, by scope (`internal` or `external`) and request tag."""
        return self._call_counts

    async def call_former_member(
        self, member: MemberInfo, index: int, request: Request[ResponseT], timeout_seconds: float
    ) -> ResponseT:
        # A separate identity, so that the server keeps refusing `member`.
        identity = self._identity.copy_with_members([self._members[self._node.member], member])
        node, address = member.node_ids[index], member.nodes[index].peer_address
        link = Link(node, address, identity, LoadEstimate(), self._handshakes)
        future: asyncio.Future[ResponseT] = self._loop.create_future()
        try:
            link.send_request(request, future, timeout_seconds)
            return await future
        finally:
            link.abort("the member was removed from the roster")

    def preconnect(self, node: NodeId, lane: Lane) -> None:
        if node != self._node:
            with suppress(UnavailableError):  # The next call reports the cause
                self._get_link(node).get_connection(lane)

    def rank_nodes(self, member: str, affinity: str | None = None) -> list[NodeId]:
        nodes = self._node_ids.get(member)
        if nodes is None:
            nodes = self._node_ids[member] = self._roster.get_member(member).node_ids
        if affinity is not None:
            offset = zlib.crc32(affinity.encode())
        elif member == self._node.member:
            offset = self._node.index
        else:  # Spreads the callers of a member evenly over its nodes
            offset = self._node.index + zlib.crc32(self._node.member.encode())
        offset %= len(nodes)
        return sorted(nodes[offset:] + nodes[:offset], key=self._get_rank)

    def _get_rank(self, node: NodeId) -> tuple[bool, bool]:
        return self.is_suspected(node), node in self._links and self._links[node].detector.is_busy

    def is_suspected(self, node: NodeId) -> bool:
        link = self._links.get(node)
        if link is None or not (link.detector.is_suspected or link.detector.is_impaired):
            return False
        link.detector.probe_for_recovery()
        return True

    def is_silent(self, node: NodeId) -> bool:
        return self.is_suspected(node) and not self._links[node].detector.is_impaired

    async def wait_until_suspected(self, node: NodeId) -> None:
        await self.wait_until_silent(node, includes_impairment=True)

    async def wait_until_silent(self, node: NodeId, *, includes_impairment: bool = False) -> None:
        if node == self._node:
            await self._loop.create_future()  # The local node is never silent
        try:
            link = self._get_link(node)
        except UnavailableError:
            await asyncio.sleep(0)
        else:
            await link.detector.wait_until_silent(includes_impairment=includes_impairment)

    def get_load(self, node: NodeId) -> int:
        return (
            self.get_local_load()
            if node == self._node
            else self._get_link(node).detector.get_load()
        )

    def _get_load_for(self, peer: Peer) -> int:
        return self.get_local_load() if peer.member == self._node.member else 0

    def are_unreachable(self, nodes: Sequence[NodeId], extra_seconds: float = 0.0) -> bool:
        try:
            if self._node in nodes or not self._get_link(nodes[0]).detector.is_late():
                return False
            detectors = [self._get_link(node).detector for node in nodes]
        except UnavailableError:  # A call reports the cause.
            return False
        verdicts = [detector.is_unreachable(extra_seconds) for detector in detectors]
        return all(verdicts)

    def is_impaired(self) -> bool:
        """Return whether this node is slow, isolated, or lacks a working ledger."""
        return self._get_health() is Health.IMPAIRED

    def _get_health(self) -> Health:
        if (now := monotonic()) - self._health_check_time > _HEALTH_CHECK_SECONDS:
            self._health_check_time = now
            is_cut_off = self._isolation.is_isolated() or self.is_ledger_impaired()
            self._health = Health.IMPAIRED if is_cut_off else self._scheduling.get_health()
        return self._health

    def reset_deliveries(self, node: NodeId) -> None:
        reason = "deliveries were reset"
        self._server.abort_connection(node, Lane.DELIVERY, reason)
        if (link := self._links.get(node)) is not None:
            link.abort(reason, Lane.DELIVERY)

    def _list_witnesses(self) -> list[FailureDetector]:
        """Return one node of each of a few other members, the most recently heard first."""
        nodes = sorted(self._links, key=lambda node: -self._links[node].detector.receive_time)
        witnesses: dict[str, NodeId] = {}
        for node in [*nodes, *(NodeId(member, 0) for member in self._members)]:
            if node.member != self._node.member:
                witnesses.setdefault(node.member, node)
        return [self._get_link(node).detector for node in [*witnesses.values()][:_WITNESS_COUNT]]

    def _get_link(self, node: NodeId) -> Link:
        link = self._links.get(node)
        if link is None:
            if self._is_closed:
                raise UnavailableError("the node is stopping")
            address = self._find_address(node)
            if address is None:
                raise UnavailableError(f"node {node} is not in the roster")
            link = Link(node, address, self._identity, self._load, self._handshakes)
            self._links[node] = link
        return link

    def _find_address(self, node: NodeId) -> str | None:
        member = self._members.get(node.member)
        if member is None or not 0 <= node.index < len(member.nodes):
            return None
        return member.nodes[node.index].peer_address

    def _get_members(self) -> dict[str, MemberInfo]:
        return {member.name: member for member in self._roster}

    def _apply_roster(self) -> None:
        previous_members, self._members = self._members, self._get_members()
        removed_members = {
            name
            for name, member in previous_members.items()
            if name not in self._members or not self._members[name].keeps_connections_of(member)
        }
        self._identity.replace_members(self._roster)
        self._node_ids.clear()
        self._server.abort_members(removed_members, "the member or its keys left the roster")
        for node, link in list(self._links.items()):
            if node.member in removed_members or self._find_address(node) != link.address:
                self._links.pop(node).abort("its roster entry was changed or removed")

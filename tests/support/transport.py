"""Real transports on loopback, in one event loop."""

import asyncio
import functools
import socket

import uvloop

from consentry.model.identity import MemberInfo, NodeAddress, NodeId, Roster
from consentry.node.certificates import NODE_VALIDITY, create_authority, issue_node_certificate
from consentry.transport.interface import Lane, Request
from consentry.transport.network import TlsTransport
from consentry.transport.tls import TlsIdentity


class Echo(Request[bytes], frozen=True):
    tag = "Echo"
    data: bytes = b""


class Identify(Request[NodeId], frozen=True):
    tag = "Identify"


class Block(Request[None], frozen=True):
    """Answered when the test sets `Network.unblocked`."""

    tag = "Block"


class Download(Request[bytes], frozen=True):
    tag = "Download"
    lane = Lane.DELIVERY
    byte_count: int


def run_async(test):
    @functools.wraps(test)
    def run_test(*arguments, **keywords):
        uvloop.run(asyncio.wait_for(test(*arguments, **keywords), 60))

    return run_test


async def wait_until(condition):
    while not condition():
        await asyncio.sleep(0.005)


class Network:
    def __init__(self, directory):
        self.directory = directory
        self.members = {}
        self.authorities = {}
        self.rosters = {}
        self.unblocked = asyncio.get_running_loop().create_future()
        self.blocked_count = 0
        self._transports = []
        self._reservations = {}

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for resource in (*self._transports, *self._reservations.values()):
            resource.close()

    def add_member(self, name, node_count=1, subject=None):
        self.authorities[name] = create_authority(subject or name)
        addresses = []
        for index in range(node_count):
            # A bound socket with SO_REUSEADDR reserves the port, and lets one listener share it.
            reservation = self._reservations[NodeId(name, index)] = socket.socket()
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            reservation.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{reservation.getsockname()[1]}"
            addresses.append(NodeAddress(address, address))
        certificate = self.authorities[name].certificate_pem
        self.members[name] = MemberInfo(name, certificate, bytes(32), tuple(addresses))
        return self.members[name].node_ids

    def get_port(self, node):
        return self._reservations[node].getsockname()[1]

    def create_identity(self, node, *, issuer=None, index=None, validity=NODE_VALIDITY):
        """`issuer` and `index` give the node a certificate other than its own."""
        authority = self.authorities[issuer or node.member]
        index = node.index if index is None else index
        key_pair = issue_node_certificate(authority, index, [], validity)
        path = self.directory / f"{node.member}_{node.index}.pem"
        path.write_text(key_pair.certificate_pem + key_pair.key_pem)
        return TlsIdentity(node.member, path, path, self.members.values())

    def start_node(self, node, **certificate_options):
        self.rosters[node] = Roster(self.members.values())
        identity = self.create_identity(node, **certificate_options)
        transport = TlsTransport(node, self.rosters[node], identity)
        transport.register(Echo, lambda peer, request: request.data)
        transport.register(Identify, lambda peer, request: peer.node)
        transport.register(Download, lambda peer, request: bytes(request.byte_count))
        transport.register(Block, self._block)
        transport.listen("127.0.0.1", self.get_port(node))
        self._transports.append(transport)
        return transport

    def start_pair(self):
        """Return a client and a server of different members, and the server's identity."""
        (client_node,), (server_node,) = self.add_member("client"), self.add_member("server")
        return self.start_node(client_node), self.start_node(server_node), server_node

    def _block(self, peer, request):
        self.blocked_count += 1
        return self.unblocked

"""A TCP relay between the advertised and the listening addresses of every node.

It partitions nodes, and records the transfers on data connections. It decrypts nothing and holds
no bytes of its own: it consumes bytes only once the receiver's socket has accepted them, and
forwards nothing after either end has reset the connection. A stalled direction therefore behaves
like a link that drops packets until the partition ends.
"""

import fcntl
import json
import resource
import select
import socket
import struct
import termios
import time
from dataclasses import dataclass

from tests.faults.checker.transfers import REQUEST_BYTES_MAX

ADVERTISED_HOST = "127.0.0.1"
LISTEN_HOST = "127.0.0.2"
# A response of at most this size may be a refusal, so it does not count as a transfer.
CONTROL_BYTES_MAX = 1024

_READ_BYTES = 1 << 18
_TLS_HEADER = struct.Struct("!3xH")
_FULL_RECORD_BYTES = 1 << 14  # A shorter TLS record ends a write
# A TLS record that holds one heartbeat. No other message is this small.
_HEARTBEAT_RECORD_BYTES = 33
_ABORTIVE_CLOSE = struct.pack("ii", 1, 0)


@dataclass(frozen=True)
class Rule:
    """Stalls the bytes that `senders` send to `receivers`."""

    senders: frozenset[str]
    receivers: frozenset[str]
    channel: str | None = None  # "peer" or "data"; None for both
    after_bytes: int | None = None  # Applies only to a transfer that has reached this size
    # With `after_bytes`: end it cleanly after one of the sender's writes instead, which is where a
    # batch can end. Each transfer is cut after a later write than the one before.
    is_cut: bool = False


class _End:
    """One socket of a relayed connection, and the direction that starts at it."""

    def __init__(self, tcp_socket, node, channel, *, is_server):
        tcp_socket.setblocking(False)
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _ABORTIVE_CLOSE)
        self.socket = tcp_socket
        self.node = node
        self.channel = channel
        self.is_data_sender = is_server and channel == "data"
        self.other = None
        self.event_mask = None  # None while not registered
        self.is_reset = False
        self.is_backed_up = False  # The other socket's send buffer is full
        self.is_past_handshake = False
        self.record_bytes_left = 0
        self.is_record_short = False
        self.is_heartbeat = False
        self.burst_bytes = 0  # Since the other end last sent
        self.transfer = None


class Relay:
    def __init__(self, cluster_path):
        self._sources = {}  # Nodes by the host that `node_hooks` gives their connections
        self._poller = select.epoll()
        self._listeners = {}
        self._ends = {}
        self._rules = {}
        self._cut_offsets = {}  # By rule
        self._transfers = []
        for node in json.loads(cluster_path.read_bytes())["nodes"]:
            name = f"{node['member']}/{node['index']}"
            bank_number = int(node["member"].removeprefix("bank_"))
            self._sources[f"127.1.{bank_number}.{node['index']}"] = name
            for channel in ("peer", "data"):
                port = int(node[f"{channel}_address"].rpartition(":")[2])
                listener = socket.create_server((ADVERTISED_HOST, port), backlog=1024)
                listener.setblocking(False)
                self._listeners[listener.fileno()] = listener, name, channel, port
                self._poller.register(listener, select.EPOLLIN)

    def serve(self, pipe):
        """Relay, and answer `(method name, arguments)` requests until `pipe` is closed."""
        self._poller.register(pipe.fileno(), select.EPOLLIN)
        while True:
            # Listeners last: a new socket may reuse a descriptor that has a stale event.
            ready = sorted(self._poller.poll(), key=lambda item: item[0] in self._listeners)
            for descriptor, events in ready:
                if descriptor == pipe.fileno():
                    try:
                        name, arguments = pipe.recv()
                    except EOFError:
                        return
                    pipe.send(getattr(self, name)(*arguments))
                elif descriptor in self._listeners:
                    self._accept_connection(*self._listeners[descriptor])
                elif descriptor in self._ends:
                    self._handle_events(self._ends[descriptor], events)

    def set_rule(self, rule_id, rule):
        """Add a rule, or remove it if `rule` is None."""
        if rule is None:
            del self._rules[rule_id]
        else:
            self._rules[rule_id] = rule
        for end in [end for end in self._ends.values() if end.socket.fileno() >= 0]:
            self._update_interest(end)

    def list_transfers(self):
        return self._transfers

    def count_stalled_requests(self, receivers):
        """Count the data connections on which bytes for one of `receivers` are stalled."""
        ends = [
            end.socket
            for end in self._ends.values()
            if (end.channel, end.is_data_sender) == ("data", False)
            and end.other.node in receivers
            and not end.is_reset
            and self._find_rule(end, is_cut=False)
        ]
        return sum(fcntl.ioctl(end, termios.FIONREAD, bytes(4)) != bytes(4) for end in ends)

    def _accept_connection(self, listener, node, channel, port):
        try:
            accepted, (host, _) = listener.accept()
        except OSError:
            return
        if (source := self._sources.get(host)) is None:
            accepted.close()
            return
        client = _End(accepted, source, channel, is_server=False)
        server = _End(socket.socket(), node, channel, is_server=True)
        server.socket.connect_ex((LISTEN_HOST, port))
        client.other, server.other = server, client
        self._ends.update({end.socket.fileno(): end for end in (client, server)})
        self._update_interest(client)
        self._update_interest(server)

    def _handle_events(self, end, events):
        if events & select.EPOLLOUT:
            end.other.is_backed_up = False
        if events & (select.EPOLLERR | select.EPOLLHUP):
            end.is_reset = True
        elif events & select.EPOLLIN and not self._find_rule(end, is_cut=False):
            self._forward_bytes(end)
        self._update_interest(end)
        self._update_interest(end.other)

    def _find_rule(self, end, *, is_cut):
        for rule in self._rules.values():
            if (
                rule.is_cut == is_cut
                and end.node in rule.senders
                and end.other.node in rule.receivers
                and rule.channel in (None, end.channel)
                and (
                    rule.after_bytes is None
                    or (end.transfer is not None and end.burst_bytes >= rule.after_bytes)
                )
            ):
                return rule
        return None

    def _forward_bytes(self, end):
        # Taken first: both ends are then known to have been open at a later time.
        now = time.time()
        try:
            data = self._peek_bytes(end)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data or end.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR):
            end.is_reset = True
            return
        try:
            byte_count = end.other.socket.send(data)
        except BlockingIOError:
            end.is_backed_up = True
            return
        except OSError:
            end.other.is_reset = True
            return
        end.socket.recv(byte_count)
        if end.channel == "data":
            self._record_bytes(end, byte_count, now)

    def _peek_bytes(self, end):
        """Return the next bytes. Those of a data sender do not extend past one TLS record."""
        if not end.is_data_sender:
            # One larger read could forward all join keys before a rule with `after_bytes` applies.
            byte_count = _FULL_RECORD_BYTES if end.channel == "data" else _READ_BYTES
            return end.socket.recv(byte_count, socket.MSG_PEEK)
        if end.record_bytes_left == 0:
            header = end.socket.recv(_TLS_HEADER.size, socket.MSG_PEEK)
            if not header:
                return b""
            if len(header) < _TLS_HEADER.size:
                raise BlockingIOError
            rule = self._find_rule(end, is_cut=True) if end.is_record_short else None
            end.record_bytes_left = _TLS_HEADER.size + _TLS_HEADER.unpack(header)[0]
            end.is_heartbeat = end.record_bytes_left == _HEARTBEAT_RECORD_BYTES
            end.is_record_short = end.record_bytes_left < _FULL_RECORD_BYTES
            if rule and end.burst_bytes > self._cut_offsets.get(rule, 0):
                self._cut_offsets[rule] = end.burst_bytes
                end.transfer["is_cut"] = True
                end.other.socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, bytes(8))
                return b""
        return end.socket.recv(end.record_bytes_left, socket.MSG_PEEK)

    def _record_bytes(self, end, byte_count, now):
        """A large response holds a fragment, and a large request holds join keys."""
        if end.other.burst_bytes:
            end.other.is_past_handshake = True
            end.other.burst_bytes, end.other.transfer = 0, None
        if end.is_data_sender:
            end.record_bytes_left -= byte_count
            if end.is_heartbeat:
                return
        end.burst_bytes += byte_count
        byte_count_max = CONTROL_BYTES_MAX if end.is_data_sender else REQUEST_BYTES_MAX
        if not end.is_past_handshake or end.burst_bytes <= byte_count_max:
            return
        if end.transfer is None:
            kind = "release" if end.is_data_sender else "join_keys"
            ends = {"sender": end.node, "receiver": end.other.node}
            end.transfer = {"kind": kind, **ends, "start": now}
            self._transfers.append(end.transfer)
        end.transfer.update(end=now, byte_count=end.burst_bytes)

    def _update_interest(self, end):
        if end.socket.fileno() < 0:
            return
        is_stalled = self._find_rule(end, is_cut=False) is not None
        if end.is_reset and not is_stalled:
            for closed in (end, end.other):
                del self._ends[closed.socket.fileno()]
                closed.socket.close()
            return
        can_read = not (is_stalled or end.is_backed_up or end.other.is_reset)
        event_mask = select.EPOLLIN * can_read | select.EPOLLOUT * end.other.is_backed_up
        if end.is_reset:
            event_mask = None
        if event_mask == end.event_mask:
            return
        if end.event_mask is None:
            self._poller.register(end.socket, event_mask)
        elif event_mask is None:
            self._poller.unregister(end.socket)
        else:
            self._poller.modify(end.socket, event_mask)
        end.event_mask = event_mask


def run_relay(cluster_path, pipe):
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    Relay(cluster_path).serve(pipe)

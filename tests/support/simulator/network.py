"""A lossy network, and the `Transport` that simulated processes use on it."""

import asyncio
import hashlib
import itertools
from dataclasses import dataclass
from functools import partial

from consentry.model.errors import ConnectionLostError, ConsentryError, UnavailableError
from consentry.runtime.overload import HedgeBudget
from consentry.transport.dispatch import Dispatcher, decode_response, encode_message
from consentry.transport.interface import DEFAULT_TIMEOUT_SECONDS, Lane, Peer
from tests.support.simulator.loop import NO_PROCESS

UNREACHABLE_SECONDS = 0.5
SUSPICION_SECONDS = 0.15
# The time after which the calls on a silently broken connection fail, whatever their timeout.
BROKEN_CONNECTION_SECONDS = 20.0


@dataclass
class NetworkFaults:
    loss_probability: float = 0.0
    duplicate_probability: float = 0.0
    delay_probability: float = 0.0
    delay_seconds_max: float = 1.0
    false_suspicion_probability: float = 0.0


class Connection:
    def __init__(self, connection_id, caller, callee):
        self.id = connection_id
        self.caller = caller
        self.callee = callee
        self.reset_by = None  # The transport that aborted it
        self.calls = {}


class Network:
    def __init__(self, loop, random):
        self.loop = loop
        self.random = random
        self.faults = NetworkFaults()
        self.transports = {}  # The latest boot of each node
        self.dropped_data_ports = set()  # Nodes
        self.cut_links = set()  # (source, destination); never iterated
        # `get_extra_delay(source, destination, request, is_reply)` lets scenarios hold messages.
        self.get_extra_delay = None
        # Observers receive (caller, callee, request); the last two kinds also the response.
        self.request_observers = []
        self.response_observers = []  # When the handler has returned
        self.departure_observers = []  # When the response leaves the callee on an intact connection
        self.message_count = 0
        self._connections = {}
        self._connection_ids = itertools.count(1)
        self._silence_waiters = []

    def draw_latency(self):
        random = self.random.random
        if random() < self.faults.delay_probability:
            return self.faults.delay_seconds_max * random() ** 2
        return 0.0002 + 0.002 * random()

    def is_reachable(self, source, destination):
        return (source, destination) not in self.cut_links

    def is_data_reachable(self, source, destination):
        is_dropped = source in self.dropped_data_ports or destination in self.dropped_data_ports
        return not is_dropped and self.is_reachable(source, destination)

    def is_silent(self, observer, node):
        transport = self.transports.get(node)
        if transport is None or transport.process.is_paused or not transport.process.is_alive:
            return True
        return not (self.is_reachable(observer, node) and self.is_reachable(node, observer))

    def add_silence_waiter(self, observer, node, future):
        self._silence_waiters.append((observer, node, future))
        if self.random.random() < self.faults.false_suspicion_probability:
            self.loop.call_later(self.random.random() * SUSPICION_SECONDS, _resolve, future)
        if self.is_silent(observer, node):
            self.report_change()

    def report_change(self):
        """Let failure detectors notice a pause, crash or partition."""
        self.loop.call_later(SUSPICION_SECONDS, self._wake_silence_waiters, context=NO_PROCESS)

    def get_connection(self, caller, callee, lane):
        key = (caller, callee, lane is Lane.DELIVERY)
        if key not in self._connections:
            self._connections[key] = Connection(next(self._connection_ids), caller, callee)
        return self._connections[key]

    def reset_deliveries(self, transport, node):
        for key in list(self._connections):
            caller, callee, is_delivery = key
            other = callee if caller is transport else caller
            if is_delivery and transport in (caller, callee) and other.node == node:
                self._reset(key, transport)

    def reset_connections(self, transport, is_power_loss):
        """Abort all connections of a killed process. After a power loss, no reset is sent."""
        for key in list(self._connections):
            if transport in key:
                self._reset(key, transport, is_power_loss)

    def reset_connection(self, key):
        """Time out one connection at its caller, as lost packets on a full link do."""
        if key in self._connections:
            self._reset(key, key[0])

    def send_message(self, connection, request, is_reply, receive, on_departure=None):
        """Schedule `receive` in the destination process. Returns nothing: delivery may fail."""
        sender, receiver = connection.caller, connection.callee
        if is_reply:
            sender, receiver = receiver, sender
        self.message_count += 1
        delay, extra_delay = self.draw_latency(), 0.0
        if self.get_extra_delay is not None:
            extra_delay = self.get_extra_delay(sender.node, receiver.node, request, is_reply)
        if request.lane is Lane.DELIVERY:  # Waits in the sender's buffer, where a reset drops it
            arguments = (connection, sender, receiver, delay, receive, on_departure)
            buffer_delay = self.draw_latency() + extra_delay
            self.loop.call_later(buffer_delay, self._depart, *arguments, context=NO_PROCESS)
        else:
            self._depart(connection, sender, receiver, delay + extra_delay, receive, on_departure)

    def _depart(self, connection, sender, receiver, delay, receive, on_departure):
        if connection.reset_by is sender or not sender.process.is_alive:
            return
        if self.cut_links and (sender.node, receiver.node) in self.cut_links:
            # TCP would retransmit after the partition; a later reset has the same effect on calls.
            self._fail_calls(connection, BROKEN_CONNECTION_SECONDS)
            return
        if on_departure is not None and connection.reset_by is None and receiver.process.is_alive:
            on_departure()
        if self.random.random() < self.faults.loss_probability:
            is_noticed = self.random.random() < 0.8
            self._fail_calls(connection, delay if is_noticed else BROKEN_CONNECTION_SECONDS)
            return
        receiver.process.call_later(delay, receive)
        if self.random.random() < self.faults.duplicate_probability:
            receiver.process.call_later(delay + self.draw_latency(), receive)

    def _reset(self, key, transport, is_silent=False):
        connection = self._connections.pop(key)
        connection.reset_by = transport
        if transport is connection.caller:
            self._fail_calls(connection, 0.0)
        elif is_silent or not self.is_reachable(transport.node, connection.caller.node):
            self._fail_calls(connection, BROKEN_CONNECTION_SECONDS)
        else:
            self._fail_calls(connection, self.draw_latency())

    def _fail_calls(self, connection, delay):
        for future in connection.calls:
            arguments = future, "the connection was reset", ConnectionLostError
            connection.caller.process.call_later(delay, _fail, *arguments)

    def _wake_silence_waiters(self):
        self._silence_waiters = [item for item in self._silence_waiters if not item[2].done()]
        for observer, node, future in self._silence_waiters:
            if self.is_silent(observer, node):
                future.set_result(None)


class SimulatedTransport:
    """Implements `Transport` with the production codec and dispatcher."""

    def __init__(self, network, environment, process):
        self.node = environment.node
        self.process = process
        self.dispatcher = Dispatcher(environment.member)
        self._network = network
        self._roster = environment.roster
        self._silence_times = {}
        self.hedge_budget = HedgeBudget()
        self.get_local_load = int
        self._loads = {}
        network.transports[self.node] = self

    def register(self, request_type, handler):
        self.dispatcher.register(request_type, handler)

    def call(self, node, request, timeout_seconds=DEFAULT_TIMEOUT_SECONDS):
        if node.member in self._roster:
            return self._send_request(node, request, timeout_seconds)
        future = self._network.loop.create_future()
        self._network.loop.call_soon(_fail, future, f"node {node} is not in the roster")
        return future

    def _send_request(self, node, request, timeout_seconds):
        network, loop = self._network, self._network.loop
        future = loop.create_future()
        timer = loop.call_later(timeout_seconds, _fail, future, f"{node} timed out")
        for observer in network.request_observers:
            observer(self.node, node, request)
        callee = network.transports.get(node)
        if callee is None or not callee.process.is_alive:
            is_refused = network.is_reachable(node, self.node)
            delay = network.draw_latency() if is_refused else BROKEN_CONNECTION_SECONDS
            loop.call_later(delay, _fail, future, f"{node} is down")
            future.add_done_callback(lambda _: timer.cancel())
            return future
        connection = network.get_connection(self, callee, request.lane)
        connection.calls[future] = timer
        future.add_done_callback(lambda _: connection.calls.pop(future).cancel())
        serve = partial(callee._serve, connection, request, encode_message(request), future)
        if callee is self:
            loop.call_soon(serve)
        else:
            network.send_message(connection, request, False, serve)
        return future

    async def call_former_member(self, member, index, request, timeout_seconds):
        return await self._send_request(member.node_ids[index], request, timeout_seconds)

    def rank_nodes(self, member, affinity=None):
        nodes = self._roster.get_member(member).node_ids
        if affinity is None:
            first = self.node.index % len(nodes)
        else:
            first = hashlib.sha256(affinity.encode()).digest()[0] % len(nodes)
        is_silent = partial(self._network.is_silent, self.node)
        return sorted(nodes[first:] + nodes[:first], key=is_silent)

    async def wait_until_silent(self, node):
        future = asyncio.get_running_loop().create_future()
        self._network.add_silence_waiter(self.node, node, future)
        await future

    wait_until_suspected = wait_until_silent

    def is_suspected(self, node):
        return self._network.is_silent(self.node, node)

    is_silent = is_suspected

    def get_load(self, node):
        """Like a ping, each call updates only the result of the next one."""
        if node == self.node:
            return self.get_local_load()
        load = self._loads.get(node, 0)
        if not self.is_suspected(node):
            self._loads[node] = self._network.transports[node].get_local_load()
        return load

    def are_unreachable(self, nodes, extra_seconds=0.0):
        now, key = self._network.loop.now, frozenset(nodes)
        if not all(map(self.is_suspected, nodes)):
            self._silence_times.pop(key, None)
            return False
        return now - self._silence_times.setdefault(key, now) > UNREACHABLE_SECONDS + extra_seconds

    def preconnect(self, node, lane):
        """A simulated connection opens without delay."""

    def reset_deliveries(self, node):
        self._network.reset_deliveries(self, node)

    def _serve(self, connection, request, payload, future):
        if connection.reset_by is self:
            return
        respond = partial(self._respond, connection, request, future)
        try:
            decoded = self.dispatcher.decode_request(request.tag, payload)
        except ConsentryError as error:
            respond(error)
        else:
            self.dispatcher.dispatch(Peer(connection.caller.node, connection.id), decoded, respond)

    def _respond(self, connection, request, future, outcome):
        network, caller = self._network, connection.caller
        if network.loop.is_tracing and not request.tag.startswith("Ledger"):
            text = repr(outcome)[:100] if isinstance(outcome, Exception) else type(outcome).__name__
            network.loop.trace(caller.node, "->", self.node, request.tag, text)
        is_error = isinstance(outcome, ConsentryError)
        payload = outcome.to_info() if is_error else encode_message(outcome)
        receive = partial(caller._receive, connection, request, future, payload)

        def notify(observers):
            for observer in observers:
                observer(caller.node, self.node, request, outcome)

        notify(network.response_observers)
        if caller is self:
            network.loop.call_soon(receive)
            return

        def on_departure():
            # The second response to a duplicated request repeats bytes that the caller has.
            if not future.done() or future.cancelled() or future.exception():
                notify(network.departure_observers)

        network.send_message(connection, request, True, receive, on_departure)

    def _receive(self, connection, request, future, payload):
        if future.done() or connection.reset_by is self:
            return
        if isinstance(payload, bytes):
            future.set_result(decode_response(type(request), payload))
        else:
            future.set_exception(ConsentryError.from_info(payload))


def _resolve(future):
    if not future.done():
        future.set_result(None)


def _fail(future, message, error_type=UnavailableError):
    if not future.done():
        future.set_exception(error_type(message))

"""A data connection. Written batches wait in the kernel, which sends them even during a pause."""

import asyncio
from dataclasses import replace

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from consentry.consent.messages import REQUEST_NONCE, EncryptedRequest, FrameRequest, ReleaseRequest
from consentry.model.encoding import decode, encode
from consentry.model.errors import (
    ConflictError,
    ConnectionLostError,
    ConsentryError,
    UnavailableError,
)
from consentry.wire.records import PermitSet
from tests.support.simulator.alliance.data import Rows, Slice, select_bucket
from tests.support.simulator.alliance.planner import LOCAL_MATCH
from tests.support.simulator.loop import NO_PROCESS
from tests.support.simulator.network import BROKEN_CONNECTION_SECONDS

_RETRANSMISSION_SECONDS = 0.5


def list_slices(scan):
    is_matched = scan.spec.key_match == LOCAL_MATCH
    return [replace(Slice.parse(part.path), is_matched=is_matched) for part in scan.parts]


def _omit_held_parts(attempt, scan, slices):
    sent = {i + 1: item for i, item in enumerate(slices) if (i, True) not in scan.retained_parts}
    return Rows(attempt, tuple(sent.values()), part_numbers=tuple(sent))


def check_engine_version(machine, engine_version):
    if machine.world.engine_versions.get(machine.node, "1") != engine_version:
        raise ConflictError("the node has another engine version")


class Stream:
    """Implements `OutgoingStream` at the sender. `received` yields the outcome at the receiver."""

    def __init__(self, receiver, sender, request, stalled=None):
        self.world = world = receiver.world
        self.receiver, self.sender = receiver, sender
        self._payload, self._key_id = request, None
        if decode(request, dict)["type"] == "EncryptedRequest":
            encrypted = decode(request, EncryptedRequest)
            self._key_id = encrypted.key_id
            cipher = AESGCM(world.checker.request_secrets[encrypted.key_id])
            plaintext = cipher.decrypt(REQUEST_NONCE, encrypted.ciphertext, None)
            request = encode(decode(plaintext, tuple[ReleaseRequest, bytes])[0])
        self.request = request
        self.is_exchange = decode(request, dict)["type"] in (
            "FetchShuffleBlocks",
            "FetchStepPieces",
            "FetchExtents",
        )
        self.is_frame = decode(request, dict)["type"] == "FrameRequest"
        self.peer = receiver.node
        self.byte_count = 0
        self.start_step, self.start_time = world.loop.step_count, world.loop.now
        self.inputs = []  # The fragment and the slices of each scan
        self.has_released = False
        self.scans = self.keys = ()
        self.received = world.loop.create_future()
        self._receiver_process, self._sender_process = receiver.process, sender.process
        self._is_reset = False
        self._stalled = stalled or asyncio.Event()
        self._stalled_nodes = receiver.engine.stalled_nodes
        if self.is_disclosure:
            world.report_event("disclosure", receiver, sender)
        self._transmit(receiver, sender, self._accept, sender.engine)

    @property
    def is_disclosure(self):
        """Whether the request shows a bucket count, or the outcome of a key check."""
        if self.is_exchange or self.is_frame:
            return False
        request = decode(self.request, ReleaseRequest)
        return request.buckets is not None or any(item.is_matched for item in request.inputs)

    @property
    def attempt(self):
        if self.is_frame:
            return decode(self.request, FrameRequest).permit_set.attempt
        return decode(decode(self.request, ReleaseRequest).permit_set, PermitSet).attempt

    def reset(self):
        """Reset the connection at either end. The other end learns of it later."""
        self._is_reset = True
        delay = self.world.network.draw_latency()
        error_type = ConnectionLostError if self._sender_process.is_alive else UnavailableError
        self._receiver_process.call_later(delay, self._finish, error_type("stream reset"))

    async def abort(self):
        await self.world.sleep_in_worker()
        self.reset()

    def get_byte_count(self, input_index):
        return self.byte_count

    def get_overhead_byte_count(self, input_index):
        return 0

    async def run_until_reset(self, preparation):
        return await preparation  # A simulated one always ends soon.

    async def send(self, scans, keys=()):
        self.scans, self.keys = scans, tuple(keys)
        self.inputs = [(scan.spec, list_slices(scan)) for scan in scans]
        await self._send_inputs()

    async def send_buckets(self, scan, buckets, run_id, keys=()):
        self.scans, self.keys = [scan] * len(buckets), tuple(keys)
        bucket_hash = scan.bucket_hash
        try:
            check_engine_version(self.sender, bucket_hash.engine_version)
        except ConflictError as error:  # A scan's error is sent before the release is aborted.
            self._receiver_process.call_later(0.0, self._finish, ConflictError(str(error)))
            raise
        self.inputs = [
            (scan.spec, select_bucket(list_slices(scan), bucket_hash.sql, bucket, count))
            for bucket in buckets
            for count in [bucket_hash.bucket_count]
        ]
        await self._send_inputs()

    async def send_parts(self, groups):
        self.world.report_event("exchange", self.sender, self.receiver)
        await self._send_outcome((groups, ()))

    async def send_file(self, path, priority):
        self.world.report_event("frame", self.sender, self.receiver)
        await self._send_outcome(([[]], ()))

    async def _send_inputs(self):
        attempt = self.attempt
        groups = [
            [_omit_held_parts(attempt, scan, slices)]
            for scan, (_, slices) in zip(self.scans, self.inputs, strict=True)
        ]
        await self._send_outcome((groups, ()))
        self.world.released_slices.update(item for _, slices in self.inputs for item in slices)

    async def send_estimates(self, estimates):
        await self._send_outcome(([], tuple(estimates)))

    async def _send_outcome(self, outcome):
        self.world.report_event("send", self.sender, self.receiver)
        for _ in range(self.world.random.randint(1, 3)):
            await self.world.sleep_in_worker()
            departed = self.world.loop.create_future()
            self.byte_count += 1
            self._transmit(self.sender, self.receiver, self._release, departed)
            if not await departed:
                raise UnavailableError("the stream broke")
        self._receiver_process.call_later(self.world.network.draw_latency(), self._finish, outcome)
        await asyncio.sleep(self.world.network.draw_latency())

    def _transmit(self, source, destination, callback, argument, waited_seconds=0.0):
        """Call `callback(argument, is_intact)` outside any process, once the link carries it."""
        network, loop = self.world.network, self.world.loop

        def depart():
            if not self._is_reset and not network.is_data_reachable(source.node, destination.node):
                if waited_seconds:
                    self._stalled_nodes.add(self.sender.node)
                    self._receiver_process.call_later(0.0, self._stalled.set)
                if waited_seconds < BROKEN_CONNECTION_SECONDS:
                    arguments = callback, argument, waited_seconds + _RETRANSMISSION_SECONDS
                    loop.call_later(
                        _RETRANSMISSION_SECONDS, self._transmit, source, destination, *arguments
                    )
                    return
                self.reset()
            are_alive = self._receiver_process.is_alive and self._sender_process.is_alive
            if not are_alive or self.world.random.random() < network.faults.loss_probability:
                self.reset()
            callback(argument, not self._is_reset)

        loop.call_later(network.draw_latency(), depart, context=NO_PROCESS)

    def _accept(self, engine, is_intact):
        if is_intact:
            for item in (
                ()
                if self.is_exchange or self.is_frame
                else decode(self.request, ReleaseRequest).inputs
            ):
                if item.is_matched or item.fragment_name.endswith("_keys"):
                    self.world.checker.observe_key_check(self)
                if item.keys is not None:
                    self.world.checker.observe_key_release(self, item.keys)
            if self.is_disclosure and self._is_readable():
                self.world.checker.observe_disclosure(self)
            engine.streams[self] = None
            self._sender_process.create_task(self._serve(engine))

    def _is_readable(self):
        services = self.sender.services
        return self._key_id is None or (services and self._key_id in services.request_keys)

    async def _serve(self, engine):
        try:
            if engine.handler is None:
                raise UnavailableError("the node does not serve streams yet")
            await engine.handler(self, self._payload)
        except ConsentryError as error:
            copy = ConsentryError.from_info(error.to_info())
            delay = self.world.network.draw_latency()
            if not self._is_reset:  # The receiver then learns only of the reset
                self._receiver_process.call_later(delay, self._finish, copy)
        del engine.streams[self]

    def _release(self, departed, is_intact):
        if is_intact and self.is_exchange:
            self.world.checker.observe_exchange(self)
        elif is_intact and self.is_frame:
            self.world.checker.observe_frame(self)
            self.has_released = True
        elif is_intact:
            self.world.checker.observe_release(self)
            self.world.retention_checker.observe_release(self)
            self.has_released = True
            self.world.report_event("batch", self.sender, self.receiver)
        if not departed.done():
            departed.set_result(is_intact)

    def _finish(self, outcome):
        if self.received.done():
            return
        if isinstance(outcome, Exception):
            self.received.set_exception(outcome)
        else:
            self.received.set_result(outcome)

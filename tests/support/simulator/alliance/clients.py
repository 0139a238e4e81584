"""Users' calls with failover, and the last hop of a delivery."""

import asyncio
import contextlib

from consentry.ledger.requests import RecordedOutcome
from consentry.model.errors import (
    ConflictError,
    NotFoundError,
    RevocationPendingError,
    RunPendingError,
    UnavailableError,
)
from consentry.protocol.leases import CLOCK_RATE_MIN
from tests.support.simulator.alliance.data import RESULT_CHUNK_COUNT, create_chunk, get_result_id
from tests.support.simulator.loop import NO_PROCESS


def create_outcome(machine, request_id):
    """Return the outcome of one copy of a request whose token stays valid."""
    return RecordedOutcome(
        machine.environment, machine.ledger, request_id, lambda: asyncio.sleep(0)
    )


async def call_any_node(world, member, operation, timeout_seconds=2.0):
    """Run `operation(machine)` in random nodes until one answers. Abandoned calls keep running."""
    delay = 0.05
    while True:
        if machines := [item for item in world.list_machines(member) if item.is_serving]:
            machine = world.random.choice(machines)
            task = machine.process.create_task(machine.process.run(operation, machine))
            await asyncio.wait([task], timeout=timeout_seconds)
            if task.done():
                with contextlib.suppress(UnavailableError, RevocationPendingError):
                    return task.result()
            else:
                timeout_seconds += 0.5
        await asyncio.sleep(delay)
        delay = min(2 * delay, 2.0)


class ClientConnection:
    """Written chunks wait in the gateway's kernel until the client reads or someone resets."""

    _TIMEOUTS_SECONDS = (0.5, 5.0, 5.0)

    def __init__(self, world, user, member, run_id, read_seconds=None):
        self._world = world
        self._user = user
        self._member = member
        self._run_id = run_id
        self._fetch_id = world.random.randbytes(16).hex()
        self._start_step = world.loop.step_count
        self._read_seconds = read_seconds or world.random.choice([0.002, 0.002, 0.2, 1.0])
        self._process = self._fetch = None
        self._is_open = True
        self._last_read_time = 0.0
        self._chunks = []
        self._ended = world.loop.create_future()

    async def fetch_result(self, machine):
        """Return the result id, or None if the connection failed. Raises a refusal."""
        world = self._world
        self._process = machine.process
        task = machine.process.create_task(self._serve(machine, machine.services))
        await asyncio.wait([self._ended], timeout=world.random.choice(self._TIMEOUTS_SECONDS))
        self._is_open = False
        if world.random.random() < 0.7:  # Otherwise only the receipt tells the gateway.
            self._process.call_later(world.network.draw_latency(), self._close_fetch)
        self._send_receipt()
        if task.done():
            with contextlib.suppress(UnavailableError, ConflictError, RunPendingError):
                task.result()
        if len(self._chunks) < RESULT_CHUNK_COUNT:
            return None
        result_id = get_result_id(self._chunks[0])
        expected = [create_chunk(result_id, index) for index in range(RESULT_CHUNK_COUNT)]
        world.require(
            all(map(bytes.startswith, self._chunks, expected))
            and len(self._chunks) == len(expected),
            "P4",
            f"a fetch returned {self._chunks}",
        )
        return result_id

    def _send_receipt(self):
        world = self._world
        world.loop.create_task(call_any_node(world, self._member, self._confirm_receipt))

    def _confirm_receipt(self, machine):
        return machine.services.deliveries.confirm_receipt(self._user, self._fetch_id)

    async def _serve(self, machine, services):
        """Do what the HTTP handler does."""
        try:
            deliveries, arguments = services.deliveries, (self._user, self._run_id)
            try:
                self._fetch = await deliveries.open_fetch(*arguments, self._fetch_id, self._reset)
            except ConflictError:
                await deliveries.wait_for_result(*arguments, 3.0)
                if not self._is_open:
                    return
                self._fetch = await deliveries.open_fetch(*arguments, self._fetch_id, self._reset)
            while self._is_open and (chunk := await self._fetch.read_chunk()):
                self._write(chunk)
                self._world.report_event("write", machine)
        except Exception:
            self._reset()
            raise
        finally:
            if not self._is_open and self._process.is_alive:
                self._close_fetch()

    def _write(self, chunk):
        loop = self._world.loop
        delay = self._read_seconds * self._world.random.random()
        self._last_read_time = max(self._last_read_time, loop.now) + delay
        loop.call_at(self._last_read_time, self._read, chunk, context=NO_PROCESS)

    def _read(self, chunk):
        if self._is_open and self._process.is_alive:
            self._accept_chunk(chunk)

    def _accept_chunk(self, chunk):
        recipient = f"{self._member}/{self._user.name}"
        self._world.checker.observe_delivery(chunk, recipient, self._start_step)
        self._chunks.append(chunk)
        if len(self._chunks) == RESULT_CHUNK_COUNT:
            self._ended.set_result(None)

    def _reset(self):
        self._is_open = False
        if not self._ended.done():
            self._ended.set_result(None)

    def _close_fetch(self):
        if self._fetch is not None:
            self._fetch.end_response()


class ProxiedConnection(ClientConnection):
    """A client with a lease, behind a proxy whose buffer neither a reset nor a crash discards.

    Its clock has the lowest rate that a lease tolerates.
    """

    _TIMEOUTS_SECONDS = (15.0,)

    def __init__(self, world, *arguments, sends_receipt=True, renewal_delay_seconds=0.001):
        super().__init__(world, *arguments)
        self._sends_receipt = sends_receipt
        self._renewal_delay_seconds = renewal_delay_seconds
        self._requested_at = world.loop.now
        self._expires_at = None
        self._unaccepted_chunks = []
        self._is_accepting = True

    async def _serve(self, machine, services):
        self._leases, self._received_at = services.leases, self._world.loop.now
        await super()._serve(machine, services)
        self._close_fetch()  # The proxy has acknowledged every byte.

    def _write(self, chunk):
        if self._expires_at is None:
            grant = self._leases.create_lease(self._fetch, self._received_at)
            self._apply_grant(grant, self._requested_at)
            self._world.loop.create_task(
                self._run_renewals(grant.lease_id), context=NO_PROCESS.copy()
            )
        super()._write(chunk)

    async def _run_renewals(self, lease_id):
        world = self._world

        def renew_at_node(machine):
            return machine.services.leases.renew_lease(lease_id, world.loop.now >= self._expires_at)

        while self._is_accepting:
            requested_at, grant = world.loop.now, None
            with contextlib.suppress(NotFoundError):
                grant = await call_any_node(world, self._member, renew_at_node)
                world.counts["lease renewals"] += 1
            await asyncio.sleep(self._renewal_delay_seconds)
            if grant is None:
                self._is_accepting = False
                super()._reset()
            else:
                self._apply_grant(grant, requested_at)

    def _apply_grant(self, grant, requested_at):
        self._expires_at = requested_at + grant.lease_seconds / CLOCK_RATE_MIN
        self._accept_chunks()

    def _read(self, chunk):
        self._unaccepted_chunks.append(chunk)
        self._accept_chunks()

    def _accept_chunks(self):
        if self._is_accepting and self._world.loop.now < self._expires_at:
            while self._unaccepted_chunks:
                self._accept_chunk(self._unaccepted_chunks.pop(0))

    def _reset(self):
        if self._expires_at is None:
            super()._reset()
        self._is_open = False

    def _send_receipt(self):
        self._is_accepting = False
        if self._sends_receipt:
            super()._send_receipt()

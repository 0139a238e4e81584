"""The node's handle on one worker process."""

import asyncio
import contextlib
import errno
import io
import logging
import mmap
import os
import socket
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Any, TypeVar, cast

import msgspec

from consentry.model.errors import ConsentryError, ErrorInfo, UnavailableError
from consentry.workers.channel import Channel, Kind, Message
from consentry.workers.linux import get_process_cpu_seconds, kill_process

ResultT = TypeVar("ResultT")

WORKER_FAILURE_COUNT_MAX = 3  # Of one job. A further attempt would probably fail too
# With a larger increment, or with `SCHED_IDLE`, other busy processes starve the worker. See
# journal/bugs/idle_priority_starves_large_runs.md.
_BACKGROUND_NICENESS_INCREMENT = 3

_logger = logging.getLogger(__name__)


class WorkerFailedError(UnavailableError):
    """The worker exited or had an internal error during a call, which may be the cause."""


class WorkerHungError(UnavailableError):
    """The watchdog killed the worker. The call is not the cause, so no refusal may follow."""


async def retry_if_hung(operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Run `operation` a second time if its worker hangs. After that, another node should try."""
    try:
        return await operation()
    except WorkerHungError:
        return await operation()


class Worker:
    """The kernel kills the process when `liveness_socket` closes, so it cannot outlive the node."""

    def __init__(
        self,
        control_socket: socket.socket,
        liveness_socket: socket.socket,
        *,
        role: str,
        is_concurrent: bool,
        fork_server_process_id: int,
        on_call: Callable[[], None],
    ) -> None:
        self.role = role
        self.is_concurrent = is_concurrent
        self.process_id = fork_server_process_id  # Until the worker has started
        self._on_call = on_call
        self._is_hung = False
        self._lacks_descriptors = False  # The node could not receive a reply
        self._loop = asyncio.get_running_loop()
        self._channel = Channel(control_socket)
        self._liveness_socket = liveness_socket
        self._process_file: io.FileIO | None = None  # A pidfd
        self._calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}
        self._subscribers: dict[int, Callable[[Message], None]] = {}
        self._last_call_id = 0
        self.is_trusted = True  # If false, the process runs contract code: its text is not logged
        self.is_demoted = False
        self._is_in_background = False
        self.spill_directory: Path | None = None
        self.exited: asyncio.Future[None] = self._loop.create_future()
        self._channel.attach(self._handle_reply, self._handle_channel_error)

    @property
    def is_alive(self) -> bool:
        return self._liveness_socket.fileno() >= 0

    @property
    def has_started(self) -> bool:
        return self._process_file is not None

    @property
    def is_busy(self) -> bool:
        """Whether a call is unanswered. A subscription does not count."""
        return len(self._calls) > len(self._subscribers)

    def get_resident_bytes(self) -> int:
        return self._read_memory_sizes()[0]

    def get_private_bytes(self) -> int:
        """Return the resident memory that is not a mapped file, and so cannot be reclaimed."""
        resident_bytes, shared_bytes = self._read_memory_sizes()
        return resident_bytes - shared_bytes

    def get_spill_bytes(self) -> int:
        byte_count = 0
        with contextlib.suppress(FileNotFoundError):  # The worker deletes files meanwhile
            for path in self.spill_directory.iterdir() if self.spill_directory else ():
                byte_count += path.stat().st_size
        return byte_count

    def demote(self) -> None:
        """Run in the background until the current call ends, and then exit."""
        if self.is_alive and not self.is_demoted:
            self.is_demoted = True
            self.move_to_background()

    def move_to_background(self) -> None:
        """Halve the CPU weight of all threads, once. Only a privileged process could undo this."""
        if self._is_in_background:
            return
        self._is_in_background = True
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            niceness = os.getpriority(os.PRIO_PROCESS, self.process_id)
            niceness += _BACKGROUND_NICENESS_INCREMENT  # The kernel clamps it to 19.
            for thread_id in os.listdir(f"/proc/{self.process_id}/task"):
                with contextlib.suppress(ProcessLookupError):
                    os.setpriority(os.PRIO_PROCESS, int(thread_id), niceness)

    def count_threads(self) -> int:
        with contextlib.suppress(OSError):  # The process has exited
            return len(os.listdir(f"/proc/{self.process_id}/task"))
        return 0

    def get_cpu_seconds(self) -> float:
        return get_process_cpu_seconds(self.process_id)

    async def wait_until_started(self) -> None:
        self.process_id, self._process_file = await self.call(
            "engine.worker_main:identify_process", (), tuple[int, io.FileIO]
        )
        self._loop.add_reader(self._process_file.fileno(), self._handle_exit)

    def call(
        self, function: str, arguments: tuple[object, ...], result_type: type[ResultT] | None
    ) -> asyncio.Future[ResultT]:
        """Call "module:name". The module name is relative to `consentry`.

        Cancelling the future does not stop the call.
        """
        future = self._loop.create_future()
        if not self.is_alive:
            future.set_exception(self._create_exit_error())
            return future
        self._last_call_id += 1
        try:
            self._channel.send(Kind.CALL, self._last_call_id, (function, arguments))
        except OSError as error:
            raise UnavailableError(f"cannot pass a file to a worker: {error.strerror}") from error
        self._calls[self._last_call_id] = (future, result_type)
        self._on_call()
        return cast("asyncio.Future[ResultT]", future)

    def subscribe(
        self, function: str, arguments: tuple[object, ...], on_item: Callable[[Message], None]
    ) -> asyncio.Future[None]:
        """Call an asynchronous generator. `on_item` gets its values until the future is done."""
        future: asyncio.Future[None] = self.call(function, arguments, None)
        call_id = self._last_call_id
        if not future.done():
            self._subscribers[call_id] = on_item
            future.add_done_callback(lambda _: self._subscribers.pop(call_id))
        return future

    def kill(self, *, is_hung: bool = False) -> None:
        """Send SIGKILL and fail the pending calls. `exited` completes when the process is gone."""
        if not self.is_alive:
            return
        self._is_hung = is_hung
        self._liveness_socket.close()
        self._channel.close()
        if self._process_file is None:
            self.exited.set_result(None)  # It was given no work
        else:
            with contextlib.suppress(ProcessLookupError):
                kill_process(self._process_file)
        calls, self._calls = self._calls, {}
        for future, _ in calls.values():
            if not future.done():
                future.set_exception(self._create_exit_error())

    async def stop(self) -> None:
        """Kill the process and return once it has exited. Cancellation also waits for that."""
        self.kill()
        cancellation = None
        while not self.exited.done():
            try:
                await asyncio.shield(self.exited)
            except asyncio.CancelledError as error:
                cancellation = error
        if cancellation is not None:
            raise cancellation

    def _handle_channel_error(self, error: Exception) -> None:
        self._lacks_descriptors = isinstance(error, OSError) and error.errno == errno.EMFILE
        self.kill()

    def _create_exit_error(self) -> UnavailableError:
        if self._lacks_descriptors:
            return UnavailableError("the node has no free file descriptor")
        if self._is_hung:
            return WorkerHungError(f"the {self.role} worker made no progress")
        return WorkerFailedError("the worker process has exited")

    def _read_memory_sizes(self) -> tuple[int, int]:
        """Return the resident and the shared bytes, or zeros if they cannot be read."""
        try:
            with io.FileIO(f"/proc/{self.process_id}/statm") as file:
                fields = file.read(256).split()
        except OSError:  # The process is gone, or the node has no free descriptor.
            return 0, 0
        return int(fields[1]) * mmap.PAGESIZE, int(fields[2]) * mmap.PAGESIZE

    def _handle_exit(self) -> None:
        assert self._process_file is not None
        self.kill()
        self._loop.remove_reader(self._process_file.fileno())
        self._process_file.close()
        if not self.exited.done():
            self.exited.set_result(None)

    def _handle_reply(self, message: Message) -> None:
        if message.kind == Kind.ITEM and self.is_trusted:
            if on_item := self._subscribers.get(message.call_id):
                on_item(message)
            return
        future, result_type = self._calls.get(message.call_id, (None, None))
        try:
            if future is None or future.done():
                for file in message.files:
                    file.close()
            elif message.kind == Kind.RESULT:
                future.set_result(message.decode(result_type))
            elif not self.is_trusted:
                self.kill()
            elif message.kind == Kind.ERROR:
                future.set_exception(ConsentryError.from_info(message.decode(ErrorInfo)))
            else:
                _logger.error("a worker call failed:\n%s", message.decode(str))
                future.set_exception(WorkerFailedError("internal error in a worker process"))
        except (msgspec.DecodeError, RecursionError):
            self.kill()
        self._calls.pop(message.call_id, None)

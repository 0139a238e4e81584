"""The node's handle on one worker process."""

import asyncio
import contextlib
import io
import logging
import signal
import socket
from typing import Any, TypeVar, cast

import msgspec

from consentry.engine.channel import Channel, Kind, Message
from consentry.model.errors import ConsentryError, ErrorInfo, UnavailableError

ResultT = TypeVar("ResultT")

_logger = logging.getLogger(__name__)


class Worker:
    """The kernel kills the process when `liveness_pipe` closes, so it cannot outlive the node."""

    def __init__(self, control_socket: socket.socket, liveness_pipe: io.FileIO) -> None:
        self._loop = asyncio.get_running_loop()
        self._channel = Channel(control_socket)
        self._liveness_pipe = liveness_pipe
        self._process_file: io.FileIO | None = None  # A pidfd
        self._calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}
        self._last_call_id = 0
        self.is_trusted = True  # If false, the process runs contract code: its text is not logged
        self.exited: asyncio.Future[None] = self._loop.create_future()
        self._channel.attach(self._handle_reply, self.kill)

    @property
    def is_alive(self) -> bool:
        return not self._liveness_pipe.closed

    async def wait_until_started(self) -> None:
        self._process_file = await self.call("main:open_process_file", (), io.FileIO)
        self._loop.add_reader(self._process_file.fileno(), self._handle_exit)

    async def prepare(self, function: str, arguments: tuple[object, ...]) -> "Worker":
        """Make a call that gives the worker its role. The worker is killed if the call fails."""
        try:
            await self.call(function, arguments, None)
        except BaseException:
            self.kill()
            raise
        return self

    def call(
        self, function: str, arguments: tuple[object, ...], result_type: type[ResultT] | None
    ) -> asyncio.Future[ResultT]:
        """Call "module:name". A module name without a dot is relative to `engine.worker`.

        Cancelling the future does not stop the call.
        """
        future = self._loop.create_future()
        if not self.is_alive:
            future.set_exception(UnavailableError("the worker process has exited"))
            return future
        self._last_call_id += 1
        self._channel.send(Kind.CALL, self._last_call_id, (function, arguments))
        self._calls[self._last_call_id] = (future, result_type)
        return cast("asyncio.Future[ResultT]", future)

    def kill(self) -> None:
        """Send SIGKILL and fail the pending calls. `exited` completes when the process is gone."""
        if not self.is_alive:
            return
        self._liveness_pipe.close()
        self._channel.close()
        if self._process_file is None:
            self.exited.set_result(None)  # It was given no work
        else:
            with contextlib.suppress(ProcessLookupError):
                signal.pidfd_send_signal(self._process_file.fileno(), signal.SIGKILL)
        calls, self._calls = self._calls, {}
        for future, _ in calls.values():
            if not future.done():
                future.set_exception(UnavailableError("the worker process has exited"))

    async def stop(self) -> None:
        """Kill the process and return once it has exited."""
        self.kill()
        await asyncio.shield(self.exited)

    def _handle_exit(self) -> None:
        assert self._process_file is not None
        self.kill()
        self._loop.remove_reader(self._process_file.fileno())
        self._process_file.close()
        if not self.exited.done():
            self.exited.set_result(None)

    def _handle_reply(self, message: Message) -> None:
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
                future.set_exception(UnavailableError("internal error in a worker process"))
        except (msgspec.DecodeError, RecursionError):
            self.kill()
        self._calls.pop(message.call_id, None)

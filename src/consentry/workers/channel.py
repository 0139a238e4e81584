"""Messages between a node and one of its workers, over a Unix socket.

A value of type `io.FileIO` or `socket.socket` in a message is passed as a file descriptor.
"""

import asyncio
import errno
import io
import os
import socket
import struct
from array import array
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum
from typing import Any

import msgspec

from consentry.model.encoding import decode
from consentry.workers.linux import duplicate_file

_HEADER = struct.Struct("<BQII")  # kind, call_id, descriptor count, body size
_BODY_BYTES_MAX = 64 << 20
_DESCRIPTORS_PER_SEND = 250  # The kernel's limit is 253
_DESCRIPTOR_COUNT_MAX = 8192
_READ_BYTES = 1 << 16
# Per iteration of the event loop. A read ends at each message that has descriptors.
_READ_COUNT_MAX = 64
_ANCILLARY_BYTES = socket.CMSG_LEN(4 * _DESCRIPTORS_PER_SEND)
_TRUNCATED_FLAG = int(socket.MSG_CTRUNC)


class Kind(IntEnum):
    CALL = 1  # Body: (function, arguments)
    RESULT = 2
    ERROR = 3  # Body: `ErrorInfo`
    CRASH = 4  # Body: a traceback without the exception's text
    DESCRIPTORS = 5  # No body: carries descriptors for the next message
    ITEM = 6  # One value of a call to an asynchronous generator, whose end is a `RESULT`


@dataclass(slots=True)
class Message:
    kind: int  # A `Kind`, unless the worker is compromised
    call_id: int
    body: bytes
    files: list[io.FileIO]

    def decode(self, value_type: Any, body: bytes | msgspec.Raw | None = None) -> Any:
        """Decode `body`, which defaults to the whole body of the message."""
        body = self.body if body is None else body
        if self.files:
            return msgspec.msgpack.decode(body, type=value_type, dec_hook=self._get_file)
        return decode(body, value_type)

    def _get_file(self, file_type: type, index: int) -> object:
        file = self.files[index]
        if file_type is socket.socket:
            with file:
                return socket.socket(fileno=os.dup(file.fileno()))
        return file


class Channel:
    """Blocking until `attach` is called."""

    def __init__(self, unix_socket: socket.socket) -> None:
        self._socket = unix_socket
        self._input = bytearray()
        self._input_files: list[io.FileIO] = []
        self._output: deque[tuple[memoryview, list[io.FileIO]]] = deque()
        self._loop: asyncio.AbstractEventLoop | None = None
        self._is_waiting_to_write = False

    def attach(
        self, on_message: Callable[[Message], None], on_close: Callable[[Exception], None]
    ) -> None:
        """Serve the socket from the running event loop."""

        def read_messages() -> None:
            try:
                for _ in range(_READ_COUNT_MAX):
                    for message in self.receive():
                        on_message(message)
                    if self._socket.fileno() < 0:  # `on_message` has closed the channel.
                        return
            except BlockingIOError:
                return
            except (OSError, ValueError) as error:
                on_close(error)

        self._socket.setblocking(False)
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._socket.fileno(), read_messages)

    def send(self, kind: Kind, call_id: int, value: object) -> None:
        files: list[io.FileIO] = []
        indexes: dict[int, int] = {}  # By descriptor

        def add_file(file: io.FileIO | socket.socket) -> int:
            if file.fileno() not in indexes:
                indexes[file.fileno()] = len(files)
                # Duplicated, because the caller may close `file` while the message is queued.
                files.append(duplicate_file(file))
            return indexes[file.fileno()]

        body = msgspec.msgpack.encode(value, enc_hook=add_file)
        frame = _HEADER.pack(kind, call_id, len(files), len(body)) + body
        while len(files) > _DESCRIPTORS_PER_SEND:
            header = _HEADER.pack(Kind.DESCRIPTORS, 0, 0, 0)
            self._output.append((memoryview(header), files[:_DESCRIPTORS_PER_SEND]))
            del files[:_DESCRIPTORS_PER_SEND]
        self._output.append((memoryview(frame), files))
        if not self._is_waiting_to_write:
            self._flush()

    def receive(self) -> list[Message]:
        """Read once and return the complete messages. Raises `ConnectionError` at the end."""
        data, ancillary, flags, _ = self._socket.recvmsg(_READ_BYTES, _ANCILLARY_BYTES)
        for _, _, descriptors in ancillary:
            self._input_files += [io.FileIO(item, "r+") for item in array("i", descriptors)]
        if flags & _TRUNCATED_FLAG:  # The kernel has dropped descriptors of the message.
            raise OSError(errno.EMFILE, os.strerror(errno.EMFILE))
        if not data or len(self._input_files) > _DESCRIPTOR_COUNT_MAX:
            raise ConnectionError("the channel is closed or exceeds the descriptor limit")
        self._input += data
        messages = []
        while len(self._input) >= _HEADER.size:
            kind, call_id, file_count, body_size = _HEADER.unpack_from(self._input)
            if body_size > _BODY_BYTES_MAX:
                raise ConnectionError(f"body_size={body_size} exceeds {_BODY_BYTES_MAX}")
            end = _HEADER.size + body_size
            if len(self._input) < end:
                break
            if kind != Kind.DESCRIPTORS:
                body = bytes(self._input[_HEADER.size : end])
                messages.append(Message(kind, call_id, body, self._input_files[:file_count]))
                del self._input_files[:file_count]
            del self._input[:end]
        return messages

    def close(self) -> None:
        if self._loop is not None and self._socket.fileno() >= 0:
            self._loop.remove_reader(self._socket.fileno())
            self._loop.remove_writer(self._socket.fileno())
        self._socket.close()
        for file in self._input_files + [file for _, files in self._output for file in files]:
            file.close()
        self._output.clear()

    def _flush(self) -> None:
        while self._output:
            data, files = self._output[0]
            try:
                if files:
                    size = socket.send_fds(self._socket, [data], [file.fileno() for file in files])
                else:
                    size = self._socket.send(data)
            except BlockingIOError:
                break
            except OSError:
                self._socket.shutdown(socket.SHUT_RDWR)  # The reader reports the failure
                size = len(data)
            for file in files:
                file.close()
            self._output.popleft()
            if size < len(data):
                self._output.appendleft((data[size:], []))
        if self._loop is not None and self._is_waiting_to_write != bool(self._output):
            self._is_waiting_to_write = bool(self._output)
            if self._output:
                self._loop.add_writer(self._socket.fileno(), self._flush)
            else:
                self._loop.remove_writer(self._socket.fileno())

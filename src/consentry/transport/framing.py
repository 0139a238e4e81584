"""The frames inside a TLS connection. No I/O.

A frame is a 14-byte header (payload size, kind, method size, call id), an ASCII method name and a
payload. Each side starts with a `HELLO` frame, whose layout must stay the same in every version.
"""

import struct

from consentry.wire.versions import VersionRange

PAYLOAD_BYTES_MAX = 32 * 1024 * 1024

# Frame kinds. Plain integers, because they are compared once per frame.
HELLO = 0  # The call id has the protocol versions. A client's payload is one byte: its lane
REQUEST = 1
RESPONSE = 2
ERROR = 3  # The payload is an `ErrorInfo`
PING = 4
PONG = 5
HEARTBEAT = 6  # Unrequested, from a server that is still working on a request

Frame = tuple[int, int, bytes, bytes]  # Kind, call id, method, payload

_HEADER = struct.Struct("<IBBQ")
_HEADER_BYTES = _HEADER.size


class ProtocolError(Exception):
    """The peer violated the wire protocol. The connection must be aborted."""


def encode_frame(kind: int, call_id: int = 0, method: bytes = b"", payload: bytes = b"") -> bytes:
    return _HEADER.pack(len(payload), kind, len(method), call_id) + method + payload


def encode_hello(versions: VersionRange, payload: bytes) -> bytes:
    """The call id's low half is the highest version, and its high half counts the lower ones."""
    call_id = (versions.highest - versions.lowest) << 32 | versions.highest
    return encode_frame(HELLO, call_id, b"", payload)


def decode_versions(hello_call_id: int) -> VersionRange:
    lower_count, highest = divmod(hello_call_id, 1 << 32)
    return VersionRange(highest - lower_count, highest)


class FrameDecoder:
    """Splits a byte stream into frames, in time linear in its size."""

    def __init__(self) -> None:
        self._chunks: list[bytes] = []
        self._missing_bytes = _HEADER_BYTES  # Until the next header or frame is complete

    def feed(self, data: bytes) -> list[Frame]:
        """Return the frames that `data` completes. An invalid header raises `ProtocolError`."""
        self._chunks.append(data)
        self._missing_bytes -= len(data)
        if self._missing_bytes > 0:
            return []
        data = b"".join(self._chunks)
        frames = []
        offset = 0
        size = len(data)
        while (end := offset + _HEADER_BYTES) <= size:
            payload_size, kind, method_size, call_id = _HEADER.unpack_from(data, offset)
            if payload_size > PAYLOAD_BYTES_MAX:
                raise ProtocolError(
                    f"a frame of {payload_size} bytes exceeds the limit of {PAYLOAD_BYTES_MAX}"
                )
            if kind > HEARTBEAT:
                raise ProtocolError(f"unknown frame kind {kind}")
            method_start = end
            payload_start = method_start + method_size
            end = payload_start + payload_size
            if end > size:
                break
            frames.append(
                (kind, call_id, data[method_start:payload_start], data[payload_start:end])
            )
            offset = end
        self._chunks = [data[offset:]] if offset < size else []
        self._missing_bytes = end - size
        return frames

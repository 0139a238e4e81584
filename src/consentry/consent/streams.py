"""Routes each request on a data connection by its type."""

from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from msgspec import Struct

from consentry.model.encoding import decode
from consentry.model.errors import InvalidRequestError, UnavailableError
from consentry.runtime.pacing import Pacer
from consentry.transport.dispatch import DECODE_ERRORS
from consentry.workers.interface import Engine, OutgoingStream

RequestT = TypeVar("RequestT", bound="StreamRequest")


class StreamRequest(Struct, frozen=True):
    """Base class of the requests. Each sets `tag`, which is the field `type` on the wire."""


class _Header(Struct):
    type: str


class StreamRouter:
    def __init__(self, engine: Engine) -> None:
        self._engine = engine
        # By type, so that a backlog of requests for buckets delays no small run's request.
        self._pacers: dict[str, Pacer] = {}
        self._handlers: dict[str, tuple[Any, Callable[[OutgoingStream, Any], Awaitable[None]]]] = {}

    def register(
        self,
        request_type: type[RequestT],
        handler: Callable[[OutgoingStream, RequestT], Awaitable[None]],
    ) -> None:
        tag = request_type.__struct_config__.tag
        assert isinstance(tag, str), f"{request_type} has no tag"
        self._handlers[tag] = request_type, handler
        self._pacers[tag] = Pacer()
        self._engine.serve_streams(self._handle_stream)

    async def _handle_stream(self, stream: OutgoingStream, payload: bytes) -> None:
        try:
            if (name := decode(payload, _Header).type) not in self._handlers:
                raise UnavailableError("the node does not serve this type of stream")
            await self._pacers[name].wait_for_turn(stream.peer.member)
            request_type, handler = self._handlers[name]
            request = decode(payload, request_type)
        except DECODE_ERRORS as error:
            raise InvalidRequestError(f"malformed stream request: {error}") from None
        await handler(stream, request)

"""The request codec and the handler table, shared by the TLS transport and the simulator."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable
from functools import cache, partial
from types import CoroutineType
from typing import Any, get_args, get_origin

import msgspec

from consentry.model.errors import (
    ConsentryError,
    InvalidRequestError,
    OverloadedError,
    PermissionDeniedError,
    UnavailableError,
)
from consentry.transport.interface import ConcurrencyLimit, Lane, Peer, Request

REQUESTS_PER_MEMBER_MAX = 4096
INTERNAL_REQUEST_COUNT_MAX = 65536

# msgspec raises `UnicodeDecodeError` for invalid text and `RecursionError` for deep nesting.
DECODE_ERRORS = (msgspec.DecodeError, UnicodeDecodeError, RecursionError)

Handler = Callable[[Peer, Any], Awaitable[object] | object]
# Receives a handler's outcome: its response, or a `ConsentryError` instance.
Responder = Callable[[object], None]

encode_message = msgspec.msgpack.Encoder().encode

_AWAITABLE_TYPES = (CoroutineType, asyncio.Future)

_logger = logging.getLogger(__name__)


@cache
def _get_response_decoder(request_type: type) -> msgspec.msgpack.Decoder[Any]:
    for ancestor in request_type.__mro__:
        for base in vars(ancestor).get("__orig_bases__", ()):
            origin = get_origin(base)
            if isinstance(origin, type) and issubclass(origin, Request):
                return msgspec.msgpack.Decoder(get_args(base)[0])
    raise TypeError(f"{request_type.__name__} must derive from Request[<response type>]")


@cache
def _get_request_decoder(request_type: type) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(request_type)


def decode_response(request_type: type[Request[Any]], payload: bytes) -> Any:
    """Decode the response to a `request_type`. Raises `UnavailableError` if it is malformed."""
    try:
        return _get_response_decoder(request_type).decode(payload)
    except DECODE_ERRORS as error:
        raise UnavailableError(f"malformed response to {request_type.tag}: {error}") from None


class Dispatcher:
    """Checks a request's caller, runs its handler and reports the outcome exactly once."""

    def __init__(self, member: str) -> None:
        self._member = member
        self._request_types: dict[str, type[Request[Any]]] = {}
        self._handlers: dict[type, Handler] = {}
        self._in_flight_counts: defaultdict[str, int] = defaultdict(int)
        self._limited_counts: defaultdict[tuple[str, ConcurrencyLimit], int] = defaultdict(int)
        # The loop references tasks weakly. A dict keeps cancellation order deterministic.
        self._tasks: dict[asyncio.Future[object], None] = {}

    def register(self, request_type: type[Request[Any]], handler: Handler) -> None:
        method = request_type.tag
        if method in self._request_types:
            raise ValueError(f"a handler for method {method!r} is already registered")
        self._request_types[method] = request_type
        self._handlers[request_type] = handler

    def decode_request(self, method: str, payload: bytes) -> Request[Any]:
        """Decode a request. `method` is its tag and `payload` its `encode_message`."""
        request_type = self._request_types.get(method)
        if request_type is None:
            raise _create_unserved_error(method)
        try:
            request: Request[Any] = _get_request_decoder(request_type).decode(payload)
        except DECODE_ERRORS as error:
            raise InvalidRequestError(f"malformed {method} request: {error}") from None
        return request

    def dispatch(self, peer: Peer, request: Request[Any], respond: Responder) -> bool:
        """Run the handler of `request`. Return False if it has already responded."""
        member = peer.node.member
        try:
            outcome = self._admit_request(member, request)(peer, request)
        except Exception as error:
            outcome = _convert_error(error, request)
        if not isinstance(outcome, _AWAITABLE_TYPES):
            respond(outcome)
            return False
        future = asyncio.ensure_future(outcome)
        self._tasks[future] = None
        self._count_request(member, request, 1)
        future.add_done_callback(partial(self._finish_request, member, request, respond))
        return True

    def cancel_handlers(self) -> None:
        """Cancel the running handlers, at shutdown."""
        for task in list(self._tasks):
            task.cancel()

    def _admit_request(self, member: str, request: Request[Any]) -> Handler:
        handler = self._handlers.get(type(request))
        if handler is None:
            raise _create_unserved_error(request.tag)
        if member == self._member:
            limit = INTERNAL_REQUEST_COUNT_MAX
        elif request.is_internal:
            raise PermissionDeniedError(
                f"{request.tag} is internal to {self._member}; the caller is {member}"
            )
        else:
            limit = REQUESTS_PER_MEMBER_MAX
        if self._in_flight_counts[member] >= limit and request.lane is not Lane.URGENT:
            raise OverloadedError(f"{member} has {limit} requests in flight at this node")
        kind = request.get_concurrency_limit()
        if kind is not None and self._limited_counts[member, kind] >= kind.request_count_max:
            raise OverloadedError(
                f"{member} has {kind.request_count_max} {kind.name} in progress at this node"
            )
        return handler

    def _count_request(self, member: str, request: Request[Any], increment: int) -> None:
        self._in_flight_counts[member] += increment
        if (kind := request.get_concurrency_limit()) is not None:
            self._limited_counts[member, kind] += increment

    def _finish_request(
        self, member: str, request: Request[Any], respond: Responder, future: asyncio.Future[object]
    ) -> None:
        self._tasks.pop(future, None)  # Handlers may share one future
        self._count_request(member, request, -1)
        if future.cancelled():
            respond(UnavailableError(f"the {request.tag} handler was cancelled"))
        elif (error := future.exception()) is not None:
            respond(_convert_error(error, request))
        else:
            respond(future.result())


def _create_unserved_error(method: str) -> UnavailableError:
    # Retryable, because a node registers most handlers only after its ledger has recovered.
    return UnavailableError(f"method {method!r} is not served by this node at present")


def _convert_error(error: BaseException, request: Request[Any]) -> ConsentryError:
    if isinstance(error, ConsentryError):
        return error
    method = request.tag
    _logger.error("the %s handler failed", method, exc_info=error)
    return UnavailableError(f"internal error in the {method} handler")

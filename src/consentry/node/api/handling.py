"""Turns a `Route` into an aiohttp handler: access, limits, decoding and error responses."""

import inspect
import logging
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from typing import Any

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from consentry.contracts.drafts import parse_draft, parse_run_request
from consentry.contracts.table_rules import ColumnRequest, DeletionRequest
from consentry.ledger.requests import RecordedOutcome
from consentry.model import errors
from consentry.model.conversion import convert_document, suggest_name
from consentry.model.documents import DOCUMENT_BYTES_MAX, load_document
from consentry.model.identity import User
from consentry.node.api.authenticator import Authenticator, find_token_id
from consentry.node.api.connection import ClientConnection
from consentry.node.api.download_budget import DownloadBudget
from consentry.node.api.routing import JSON_MEDIA_TYPE, REQUEST_ID, Call, Route
from consentry.node.context import NodeContext
from consentry.node.metrics import Metrics
from consentry.policy.document import Policy, parse_policy
from consentry.runtime.priority import attribute_work
from consentry.runtime.rate_limit import RateLimiter
from consentry.wire.api import (
    REQUEST_ID_HEADER,
    ApproveRequest,
    ErrorResponse,
    RejectRequest,
    RevokeRequest,
    StartRunRequest,
)
from consentry.wire.contract import ContractDraft

_logger = logging.getLogger(__name__)

USER_REQUESTS_PER_SECOND = 2000
USER_OPEN_REQUESTS_MAX = 2048

_LOADER_PATHS = ("/v1/table", "/v1/user", "/v1/sign-out", "/v1/health")
_ANONYMOUS = User("", frozenset())
_HEADERS = {"Cache-Control": "no-store", "X-Content-Type-Options": "nosniff"}

# The first matching class applies.
_ERROR_STATUSES: tuple[tuple[type[errors.ConsentryError], int], ...] = (
    (errors.InvalidRequestError, 400),
    (errors.AuthenticationError, 401),
    (errors.PermissionDeniedError, 403),
    (errors.RefusedError, 403),
    (errors.NotFoundError, 404),
    (errors.OverloadedError, 429),
    (errors.UnavailableError, 503),
    (errors.ConsentryError, 409),
)
_ERROR_HEADERS = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "1"},
    503: {"Retry-After": "1"},
}

# These do not say that the request was refused. A caller without a valid token stores nothing.
_UNDECIDED_ERRORS = (
    errors.UnavailableError,
    errors.RevocationPendingError,
    errors.AuthenticationError,
)

_DOCUMENT_PARSERS: dict[type, Callable[[bytes], object]] = {
    ContractDraft: parse_draft,
    Policy: parse_policy,
    StartRunRequest: parse_run_request,
}


class RouteDispatcher:
    def __init__(
        self, context: NodeContext, authenticator: Authenticator, metrics: Metrics
    ) -> None:
        self._context = context
        self._authenticator = authenticator
        self._metrics = metrics
        self._rate_limiter = RateLimiter(USER_REQUESTS_PER_SECOND)
        self._open_request_counts: Counter[str] = Counter()
        self._downloads = DownloadBudget(context.config.limits.memory_bytes)

    def create_handler(self, route: Route) -> Handler:
        async def handle_request(request: web.Request) -> web.StreamResponse:
            started_at = time.monotonic()
            try:
                response = await self._call_route(route, request)
            except Exception as error:
                response = _create_error_response(request, error)
            duration_seconds = time.monotonic() - started_at
            self._metrics.record_request(route.handler.__name__, response.status, duration_seconds)
            return response

        return handle_request

    async def _call_route(self, route: Route, request: web.Request) -> web.StreamResponse:
        if route.needs_ledger and not self._context.ledger.is_active:
            raise errors.UnavailableError(
                f"node {self._context.environment.node} is recovering its ledger"
            )
        user = _ANONYMOUS if route.is_public else await self._authorize(route, request)
        self._open_request_counts[user.name] += 1
        try:
            call, connection = self._call_handler(route, request, user), request.protocol
            assert isinstance(connection, ClientConnection)
            # Any other handler runs to its end, since it may be between two writes.
            result = await (connection.run_until_lost(call) if route.is_cancellable else call)
        finally:
            self._open_request_counts[user.name] -= 1
        if isinstance(result, web.StreamResponse):
            return result
        if result is None:
            return web.Response(status=204)
        return _create_json_response(result, 200)

    async def _call_handler(self, route: Route, request: web.Request, user: User) -> object:
        context = self._context
        authenticate = partial(
            self._authenticator.authenticate, request, needs_quorum=route.needs_ledger
        )
        arguments, content = _decode_parameters(route, request), b""
        request_id = arguments.pop(REQUEST_ID, None)
        if route.body_type is not None:
            content = await request.read() or b"{}"
            await authenticate()  # The client decides how long after the headers the body arrives.
            arguments["body"] = _decode_body(route.body_type, content)
        request_key = _get_body_key(arguments.get("body")) or request_id
        identity = (
            request_key or context.environment.create_id(),
            user.name,
            route.handler.__name__,
            # Unlike MessagePack, JSON has integers of any size.
            msgspec.json.encode(_select_identifying_arguments(arguments, content), order="sorted"),
        )
        token_id = None if route.is_public else find_token_id(request)
        outcome = RecordedOutcome(
            context.environment, context.ledger, identity, authenticate, token_id
        )
        call = Call(
            context,
            user,
            request,
            self._authenticator,
            self._metrics,
            request_id,
            outcome,
            self._downloads,
        )
        try:
            with attribute_work(f"{context.environment.member}/{user.name}"):
                result = await route.handler(call, **arguments)
        except errors.ConsentryError as error:
            if route.decides_outcome and request_key and not isinstance(error, _UNDECIDED_ERRORS):
                await outcome.confirm_error(error)
            raise
        outcome.close_intents()
        return result

    async def _authorize(self, route: Route, request: web.Request) -> User:
        user = await self._authenticator.authenticate(request, needs_quorum=route.needs_ledger)
        if route.roles and user.roles.isdisjoint(route.roles):
            raise errors.PermissionDeniedError(
                f"user {user.name} needs the role {' or '.join(route.roles)}"
            )
        if user.roles == {"loader"} and not route.path.startswith(_LOADER_PATHS):
            raise errors.PermissionDeniedError(f"user {user.name} can only load tables")
        if route.is_rate_limited:
            self._rate_limiter.acquire(user.name)
            if self._open_request_counts[user.name] >= USER_OPEN_REQUESTS_MAX:
                raise errors.OverloadedError(
                    f"{user.name}: more than {USER_OPEN_REQUESTS_MAX} open requests at this node"
                )
        return user


def _decode_parameters(route: Route, request: web.Request) -> dict[str, Any]:
    arguments = {}
    items = [*request.query.items(), *request.match_info.items()]
    if REQUEST_ID in route.parameters and REQUEST_ID_HEADER in request.headers:
        items.insert(0, (REQUEST_ID, request.headers[REQUEST_ID_HEADER]))
    for name, text in items:
        if name not in route.parameters:
            if route.has_open_query:
                continue
            suggestion = f"; {suggest_name(name, route.parameters)}" if route.parameters else ""
            raise errors.InvalidRequestError(f"unknown query parameter {name!r}{suggestion}")
        annotation = route.parameters[name].annotation
        try:
            # Lax conversion would turn the text "null" into None.
            arguments[name] = msgspec.convert(text, annotation, strict=annotation == str | None)
        except (msgspec.ValidationError, UnicodeError) as error:
            raise errors.InvalidRequestError(f"parameter {name}: {error}") from None
    for name, parameter in route.parameters.items():
        if name not in arguments and parameter.default is inspect.Parameter.empty:
            raise errors.InvalidRequestError(f"missing query parameter {name!r}")
    return arguments


def _get_body_key(body: object) -> str | None:
    """Return the field of `body` that takes the place of the query parameter `request_id`."""
    if isinstance(body, ApproveRequest | RejectRequest | RevokeRequest):
        return body.idempotency_key
    return body.request_id if isinstance(body, ColumnRequest | DeletionRequest) else None


def _select_identifying_arguments(arguments: dict[str, Any], content: bytes) -> dict[str, Any]:
    """Return what tells apart two requests to which a caller has given the same id."""
    body = arguments.get("body")
    if isinstance(body, RevokeRequest):  # Each copy waits for the time that remains.
        body = msgspec.structs.replace(body, wait_seconds=0)
    return {**arguments, "body": content if type(body) in _DOCUMENT_PARSERS else body}


def _decode_body(body_type: type[Any], data: bytes) -> object:
    if parse_document := _DOCUMENT_PARSERS.get(body_type):
        return parse_document(data)
    body = convert_document(load_document(data), body_type)
    try:
        # `convert_document` names misspelled fields; msgspec enforces the `Meta` constraints.
        return msgspec.convert(msgspec.to_builtins(body), body_type)
    except msgspec.ValidationError as error:
        raise errors.InvalidRequestError(f"invalid request body: {error}") from None


async def handle_unknown_route(request: web.Request) -> web.StreamResponse:
    message = f"{request.method} {request.raw_path[:200]!a} is not a route; see /v1/openapi.json"
    return _create_error_response(request, errors.NotFoundError(message))


def _create_json_response(value: object, status: int) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(value),
        status=status,
        content_type=JSON_MEDIA_TYPE,
        headers=_HEADERS | _ERROR_HEADERS.get(status, {}),
    )


def _create_error_response(request: web.Request, error: Exception) -> web.Response:
    if isinstance(error, errors.ConsentryError):
        status = next(status for type_, status in _ERROR_STATUSES if isinstance(error, type_))
        info = error.to_info()
    elif isinstance(error, web.HTTPRequestEntityTooLarge):
        status = 413
        message = f"the request body exceeds the size limit of {DOCUMENT_BYTES_MAX // 1024} KB"
        info = errors.InvalidRequestError(message).to_info()
    elif isinstance(error, ConnectionError | web.RequestPayloadError):
        status, info = 400, errors.InvalidRequestError("the request is incomplete").to_info()
    else:
        _logger.error("%s %s failed", request.method, request.path, exc_info=error)
        status, info = 500, errors.ErrorInfo("internal", "internal error; see the node's log")
    response = _create_json_response(ErrorResponse(info), status)
    if info.retry_after_seconds:
        response.headers["Retry-After"] = str(info.retry_after_seconds)
    return response

"""Declarative routes. A handler's signature defines its parameters and its OpenAPI description."""

import inspect
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Annotated, Any, TypeVar, get_origin

import msgspec
from aiohttp import web

from consentry.ledger.requests import RequestOutcome
from consentry.model.errors import InvalidRequestError
from consentry.model.identity import Role, User
from consentry.node.api.download_budget import DownloadBudget
from consentry.wire.api import PAGE_SIZE_MAX, Name, Page

if TYPE_CHECKING:
    from consentry.node.api.authenticator import Authenticator
    from consentry.node.context import NodeContext
    from consentry.node.metrics import Metrics

ItemT = TypeVar("ItemT")
HandlerT = TypeVar("HandlerT", bound=Callable[..., Awaitable[Any]])

JSON_MEDIA_TYPE = "application/json"
REQUEST_ID = "request_id"  # A query parameter of every method but GET

Limit = Annotated[int, msgspec.Meta(ge=1, le=PAGE_SIZE_MAX)]


@dataclass(frozen=True, slots=True)
class Call:
    """One request. In a public route, `user` has no name and no roles."""

    context: "NodeContext"
    user: User
    request: web.Request
    authenticator: "Authenticator"
    metrics: "Metrics"
    request_id: str | None  # Equal in the copies of one request
    outcome: RequestOutcome
    downloads: DownloadBudget


@dataclass(frozen=True)
class Route:
    method: str
    path: str
    handler: Callable[..., Awaitable[Any]]
    roles: tuple[Role, ...]  # The user needs one of them. Empty: any authenticated user
    is_public: bool
    needs_ledger: bool
    is_rate_limited: bool
    decides_outcome: bool  # Whether the handler passes its checks through `Call.outcome`
    has_open_query: bool  # Whether undeclared query parameters are ignored instead of refused
    is_long_read: bool  # Whether the handler only reads, for a time that grows with the history
    request_media_type: str
    response_media_type: str
    parameters: dict[str, inspect.Parameter]  # Path and query parameters
    body_type: Any  # None if the handler has no `body` parameter
    response_type: Any

    @property
    def is_cancellable(self) -> bool:
        """Whether the handler ends with its client's connection."""
        return self.is_long_read or (
            self.method == "GET" and get_origin(self.response_type) is Page
        )


class Router:
    def __init__(self) -> None:
        self.routes: list[Route] = []

    def route(
        self,
        method: str,
        path: str,
        *,
        roles: tuple[Role, ...] = (),
        is_public: bool = False,
        needs_ledger: bool = True,
        is_rate_limited: bool = True,
        decides_outcome: bool = True,
        has_open_query: bool = False,
        is_long_read: bool = False,
        request_media_type: str = JSON_MEDIA_TYPE,
        response_media_type: str = JSON_MEDIA_TYPE,
    ) -> Callable[[HandlerT], HandlerT]:
        """Register a handler whose first parameter is the `Call`.

        Its parameter `body` receives the JSON or YAML body, parameters named in `path` receive
        path segments, and the others receive query parameters. Without `needs_ledger`, the route
        is also served while the node recovers or has no quorum.

        Unless `method` is GET or `decides_outcome` is false, the handler must write only what
        `Call.outcome` has decided.
        """

        def register(handler: HandlerT) -> HandlerT:
            signature = inspect.signature(handler, eval_str=True)
            parameters = dict(list(signature.parameters.items())[1:])
            body = parameters.pop("body", None)
            if method != "GET":
                parameters[REQUEST_ID] = inspect.Parameter(
                    REQUEST_ID, inspect.Parameter.KEYWORD_ONLY, default=None, annotation=Name | None
                )
            self.routes.append(
                Route(
                    method,
                    path,
                    handler,
                    roles,
                    is_public,
                    needs_ledger,
                    is_rate_limited,
                    decides_outcome and method != "GET",
                    has_open_query,
                    is_long_read,
                    request_media_type,
                    response_media_type,
                    parameters,
                    body.annotation if body else None,
                    signature.return_annotation,
                )
            )
            return handler

        return register


def format_cursor(position: tuple[float, str]) -> str:
    return "{!r}_{}".format(*position)


def parse_cursor(cursor: str | None) -> tuple[float, str] | None:
    """Return the (time, key) position that `format_cursor` encoded in `cursor`."""
    if cursor is None:
        return None
    time, _, key = cursor.partition("_")
    try:
        return msgspec.json.decode(time, type=float), key
    except (msgspec.DecodeError, UnicodeError):
        raise InvalidRequestError(f"cursor={cursor!r} is not a next_cursor value") from None


def create_page(
    items: Sequence[ItemT],
    limit: int,
    get_position: Callable[[ItemT], tuple[float, str]],
    unavailable_members: Sequence[str] = (),
) -> Page[ItemT]:
    """Wrap `items`, which are the end of the list if there are fewer than `limit`."""
    if len(items) < limit:
        return Page(list(items), None, tuple(unavailable_members))
    return Page(list(items), format_cursor(get_position(items[-1])), tuple(unavailable_members))

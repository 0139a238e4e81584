"""The call interface between nodes. Production uses TLS; the simulator supplies its own."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from typing import Any, ClassVar, Generic, Protocol, TypeVar

from consentry.model.encoding import Tagged
from consentry.model.identity import MemberInfo, NodeId
from consentry.runtime.overload import HedgeBudget

ResponseT = TypeVar("ResponseT")
RequestT = TypeVar("RequestT", bound="Request[Any]")

DEFAULT_TIMEOUT_SECONDS = 10.0


class Lane(IntEnum):
    """The traffic class of a request."""

    URGENT = 0  # Revocation traffic: never refused for load, dispatched first
    NORMAL = 1
    REPLICATION = 2  # Blob chunks, on a separate connection
    DELIVERY = 3  # Result chunks, on a separate connection that `reset_deliveries` aborts


@dataclass(frozen=True, slots=True)
class ConcurrencyLimit:
    """How many handlers of one kind a node runs at once for one calling member.

    A handler outlives its caller's timeout, so without a limit the retries accumulate.
    """

    name: str
    request_count_max: int


class Request(Tagged, Generic[ResponseT], frozen=True):
    """Base class of peer requests."""

    lane: ClassVar[Lane] = Lane.NORMAL
    is_internal: ClassVar[bool] = False  # Refused unless the caller belongs to the same member

    def get_concurrency_limit(self) -> ConcurrencyLimit | None:
        """Override this if the handler's cost grows with history, or its caller repeats it."""
        return None


@dataclass(frozen=True, slots=True)
class Peer:
    """The authenticated caller."""

    node: NodeId
    connection_id: int  # Unique within this boot of the callee

    @property
    def member(self) -> str:
        return self.node.member


class Transport(Protocol):
    hedge_budget: HedgeBudget
    get_local_load: Callable[[], int]  # Pongs and heartbeats carry it to this member's other nodes

    def register(
        self,
        request_type: type[RequestT],
        handler: Callable[[Peer, RequestT], Awaitable[object] | object],
    ) -> None:
        """Serve `request_type`. A handler returns the response or an awaitable of it.

        A `ConsentryError` is re-raised at the caller. Any other exception is logged and reaches the
        caller as an `UnavailableError` without its text. A caller never cancels a handler.
        """

    def call(
        self,
        node: NodeId,
        request: Request[ResponseT],
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
    ) -> Awaitable[ResponseT]:
        """Call `node`, which may be the local node. A timeout raises `UnavailableError`."""

    async def call_former_member(
        self, member: MemberInfo, index: int, request: Request[ResponseT], timeout_seconds: float
    ) -> ResponseT:
        """Call node `index` of a removed `member`, on a connection that serves only this call."""

    def preconnect(self, node: NodeId, lane: Lane) -> None:
        """Start opening the connection that a later call on `lane` needs, unless it is open."""

    def rank_nodes(self, member: str, affinity: str | None = None) -> list[NodeId]:
        """Return the nodes of `member` in order of preference: healthy, busy, suspected.

        Without `affinity` the order is stable for this node, and starts with the local node for the
        local member. With it, every caller computes the same order.
        """

    async def wait_until_silent(self, node: NodeId) -> None:
        """Probe `node`, and return once it is suspected of being paused, cut off or down."""

    async def wait_until_suspected(self, node: NodeId) -> None:
        """Like `wait_until_silent`, but also return once `node` answers that it is impaired."""

    def is_suspected(self, node: NodeId) -> bool:
        """Whether `node` was last silent or impaired. If so, this probes it in the background."""

    def is_silent(self, node: NodeId) -> bool:
        """Like `is_suspected`, but False if `node` answers that it is impaired."""

    def get_load(self, node: NodeId) -> int:
        """Return the last reported load of a node of this member, and ping it for a new one."""

    def are_unreachable(self, nodes: Sequence[NodeId], extra_seconds: float = 0.0) -> bool:
        """Return whether each of `nodes` has left a ping unanswered for most of a second.

        Poll this: it sends those pings, to the later nodes only while the first one is late.
        """

    def reset_deliveries(self, node: NodeId) -> None:
        """Abort both `Lane.DELIVERY` connections with `node` and discard their unsent bytes.

        No request or response that was queued before this call is sent after it returns.
        """

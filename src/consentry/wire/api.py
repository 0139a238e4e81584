"""Request bodies, envelopes and constants of the HTTPS API."""

from typing import Annotated, Any, Generic, Literal, TypeVar

from msgspec import Meta, Struct

from consentry.model.errors import ErrorInfo
from consentry.model.identity import Role
from consentry.wire.consent import ScopeKind
from consentry.wire.contract import Conditions
from consentry.wire.versions import VersionRange

ItemT = TypeVar("ItemT")

ARROW_STREAM_MEDIA_TYPE = "application/vnd.apache.arrow.stream"
FETCH_ID_HEADER = "Consentry-Fetch-Id"
LEASE_ID_HEADER = "Consentry-Lease-Id"
LEASE_SECONDS_HEADER = "Consentry-Lease-Seconds"
REQUEST_ID_HEADER = "Consentry-Request-Id"  # Takes the place of the query parameter `request_id`
WAIT_SECONDS_MAX = 60.0
PAGE_SIZE_MAX = 1000

NodeState = Literal[
    "ready", "recovering", "no_quorum", "storage_error", "no_sandbox", "unreachable"
]
WaitSeconds = Annotated[float, Meta(ge=0, le=WAIT_SECONDS_MAX)]
Name = Annotated[str, Meta(min_length=1, max_length=256)]
Reason = Annotated[str, Meta(max_length=2000)]


class ErrorResponse(Struct, frozen=True):
    error: ErrorInfo


class Page(Struct, Generic[ItemT], frozen=True):
    """Part of a list. Pass `next_cursor` as `cursor` to continue; it is null at the end."""

    items: list[ItemT]
    next_cursor: str | None = None
    unavailable_members: tuple[str, ...] = ()  # They did not answer, so their items are missing


class LeaseGrant(Struct, frozen=True):
    """The client may accept result bytes for `lease_seconds`, from before it sent its request."""

    lease_id: str
    lease_seconds: float


class StartRunRequest(Struct, frozen=True, forbid_unknown_fields=True):
    parameters: dict[str, Any] = {}  # As in a contract document


class ApproveRequest(Struct, frozen=True, forbid_unknown_fields=True):
    conditions: Conditions = Conditions()
    idempotency_key: Name | None = None  # Keeps a delayed copy of a refused request from applying
    waive_group_size: bool = False  # Without effect on a safe form, whose groups are always checked


class RejectRequest(Struct, frozen=True, forbid_unknown_fields=True):
    reason: Reason = ""
    idempotency_key: Name | None = None  # Keeps a delayed copy of a refused request from applying


class RevokeRequest(Struct, frozen=True, forbid_unknown_fields=True):
    kind: ScopeKind
    name: Name
    reason: Reason = ""
    wait_seconds: WaitSeconds = 30.0
    idempotency_key: Name | None = None  # Keeps a delayed copy from undoing a reinstatement
    in_advance: bool = False  # Accepts a scope that matches no contract, rule or template yet


class ReinstateRequest(Struct, frozen=True, forbid_unknown_fields=True):
    kind: ScopeKind
    name: Name
    generation: int | None = None  # If given, a revocation of any other generation stays in force


class PolicyInfo(Struct, frozen=True):
    version: int
    user: str
    policy: dict[str, Any]
    text: str  # `policy` as YAML, with its author's comments
    proposed_by: str | None = None  # The first officer, if the version needed two


class PolicyProposalInfo(Struct, frozen=True):
    """A looser policy that waits for a second officer. It lapses once any version is applied."""

    proposal_id: str
    base_version: int
    user: str
    proposed_at: float
    loosenings: tuple[str, ...]
    policy: dict[str, Any]
    text: str  # `policy` as YAML


class AffectedContract(Struct, frozen=True):
    contract_id: str
    title: str
    message: str  # The rule or limit that decides it


class AffectedContracts(Struct, frozen=True):
    count: int
    contracts: tuple[AffectedContract, ...]  # Up to 100


class PolicyPreview(Struct, frozen=True):
    """What a policy would do if it replaced `base_version` now."""

    base_version: int
    approved: AffectedContracts  # Contracts that wait for an officer, or are suspended
    rejected: AffectedContracts  # Contracts that wait for an officer
    ended: AffectedContracts  # Approved contracts, whose runs and fetches it would refuse
    needs_second_officer: bool = False  # Applying it would only record a proposal
    removed_rules: tuple[str, ...] = ()  # The rules and templates of `base_version` that it lacks
    effects_digest: str = ""  # For `expected_effects`. It changes with the affected contracts


class UserInfo(Struct, frozen=True):
    member: str
    name: str
    roles: tuple[Role, ...]
    node_urls: tuple[str, ...] = ()  # The API addresses of the member's nodes


class SignInOptions(Struct, frozen=True):
    member: str
    has_oidc: bool


class PeerHealth(Struct, frozen=True):
    """A member as one node sees it. Only nodes that it had reason to call can be suspected."""

    member: str
    node_count: int
    suspected_nodes: tuple[int, ...]


class NodeHealth(Struct, frozen=True, kw_only=True):
    node: str
    url: str
    state: NodeState
    message: str = ""
    disk_free_bytes: int | None = None
    certificate_expires_at: float | None = None
    peers: tuple[PeerHealth, ...] = ()
    release: str | None = None
    versions: VersionRange | None = None  # The protocol versions that `release` supports
    active_version: int | None = None  # None until the ledger has recovered
    key_created_at: float | None = None  # None for a key from before release 0.6.0


class TokenRequest(Struct, frozen=True, forbid_unknown_fields=True):
    user: str
    roles: Annotated[tuple[Role, ...], Meta(min_length=1)]
    valid_for: str = "90d"


class TokenInfo(Struct, frozen=True, kw_only=True):
    token_id: str
    user: str
    roles: tuple[Role, ...]
    created_by: str
    created_at: float
    expires_at: float
    revoked_at: float | None = None


class IssuedToken(Struct, frozen=True):
    """A new API token. Nodes store only its hash, so `token` cannot be retrieved again."""

    token: str
    info: TokenInfo

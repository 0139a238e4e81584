"""Members, nodes and the roster."""

from collections.abc import Callable, Iterable, Iterator
from typing import Annotated, Literal

from msgspec import Meta, Struct

from consentry.model.errors import NotFoundError, PermissionDeniedError

Role = Literal["analyst", "officer", "auditor", "admin", "loader"]
LOADING_ROLES: tuple[Role, ...] = ("admin", "loader")


KeyState = Literal["active", "retired", "revoked"]
_Version = Annotated[int, Meta(ge=0, lt=10**8)]


class NodeId(Struct, frozen=True, order=True, array_like=True):
    """A node identity. `index` starts at 0."""

    member: str
    index: int

    def __str__(self) -> str:
        return f"{self.member}/{self.index}"


class NodeAddress(Struct, frozen=True):
    """The `host:port` addresses at which other nodes reach a node."""

    peer_address: str
    data_address: str


class NodeKey(Struct, frozen=True):
    """An Ed25519 public key of the node `index`, for contracts, approvals, permits and receipts."""

    index: Annotated[int, Meta(ge=0, lt=256)]
    verify_key: bytes
    first_version: _Version = 0  # Of the member's document. The node's certificate names it too
    created_at: float | None = None
    end_version: int | None = None  # The first version in which the key is not active
    is_revoked: bool = False

    @property
    def key_id(self) -> bytes:
        """Empty for the key that all nodes share in version 0."""
        return self.first_version.to_bytes(4) + bytes([self.index]) if self.first_version else b""


class MemberInfo(Struct, frozen=True, omit_defaults=True):
    """The document of a member: the content of its member file. See docs/keys.md."""

    name: str
    ca_certificate: str  # PEM. Its key is the member's root
    verify_key: bytes  # The member's id. In version 0, it is also the key of every node
    nodes: tuple[NodeAddress, ...]
    version: _Version = 0  # 0 before release 0.6.0
    keys: tuple[NodeKey, ...] = ()  # Oldest first
    signature: bytes = b""  # Of the root

    def list_keys(self) -> tuple[NodeKey, ...]:
        indexes = range(len(self.nodes) or 1)
        return self.keys or tuple(NodeKey(index, self.verify_key) for index in indexes)

    def get_latest_key(self, index: int) -> NodeKey:
        return next(key for key in reversed(self.list_keys()) if key.index == index)

    def get_certificate_floor(self, index: int) -> int:
        """Return the lowest version that a valid certificate of the node `index` names."""
        keys = (key for key in self.keys if key.index == index and key.end_version is None)
        return min((key.first_version for key in keys), default=0)

    def keeps_connections_of(self, previous: "MemberInfo") -> bool:
        """Return whether every certificate that `previous` accepts is still valid."""
        return (self.ca_certificate, len(self.nodes)) == (
            previous.ca_certificate,
            len(previous.nodes),
        ) and all(
            self.get_certificate_floor(index) <= previous.get_certificate_floor(index)
            for index in range(len(self.nodes))
        )

    def list_revoked_nodes(self, since_version: int) -> list[NodeId]:
        """Return the nodes with a key that a version after `since_version` has revoked."""
        keys = (k for k in self.keys if k.is_revoked and (k.end_version or 0) > since_version)
        return sorted({NodeId(self.name, key.index) for key in keys})

    @property
    def node_ids(self) -> list[NodeId]:
        return [NodeId(self.name, index) for index in range(len(self.nodes))]


class User(Struct, frozen=True):
    """An authenticated user of the local member."""

    name: str
    roles: frozenset[Role]

    def require_role(self, *roles: Role) -> None:
        """Raise `PermissionDeniedError` unless the user has one of `roles`."""
        if self.roles.isdisjoint(roles):
            raise PermissionDeniedError(
                f"this action requires the role {' or '.join(roles)}; "
                f"user {self.name!r} has {', '.join(sorted(self.roles)) or 'no role'}"
            )


def _index_keys(member: MemberInfo) -> dict[bytes, tuple[bytes, KeyState]]:
    """All nodes share the key of version 0. It is active until it has ended for each of them."""
    keys: dict[bytes, tuple[bytes, KeyState]] = {}
    for key in sorted(member.list_keys(), key=lambda k: (k.end_version is None, k.is_revoked)):
        state: KeyState = "revoked" if key.is_revoked else "retired"
        keys[key.key_id] = key.verify_key, "active" if key.end_version is None else state
    return keys


class Roster:
    """The members that this node currently recognizes."""

    def __init__(self, members: Iterable[MemberInfo]) -> None:
        self._members = {member.name: member for member in members}
        self._keys: dict[str, dict[bytes, tuple[bytes, KeyState]]] = {}  # Filled on demand
        self._listeners: list[Callable[[], None]] = []
        self.version = 0
        self.has_revocations = False  # Whether a change has brought a revoked key
        # The last entry of each removed member, which is still asked to stop its attempts
        self.former_members: dict[str, MemberInfo] = {}
        # By member id: enough earlier documents to list the keys that the latest one has dropped
        self.earlier_documents: dict[bytes, list[MemberInfo]] = {}
        self.last_seen_documents: dict[bytes, MemberInfo] = {}  # By `retain_expiring_keys`

    def __contains__(self, name: object) -> bool:
        return name in self._members

    def __iter__(self) -> Iterator[MemberInfo]:
        return iter(self._members.values())

    def get_member(self, name: str) -> MemberInfo:
        try:
            return self._members[name]
        except KeyError:
            raise NotFoundError(f"member {name!r} is not in the roster") from None

    def get_successor(self, node: NodeId) -> NodeId:
        """Return `node`, or the node that answers for it since a resize has retired it."""
        member = self._members.get(node.member)
        if member is None or node.index < len(member.nodes):
            return node
        return NodeId(node.member, node.index % len(member.nodes))

    def find_key(self, name: str, key_id: bytes) -> tuple[bytes, KeyState] | None:
        """Return a public key of the member `name`."""
        if (keys := self._keys.get(name)) is None:
            keys = self._keys[name] = _index_keys(self.get_member(name))
        return keys.get(key_id)

    def replace_members(self, members: Iterable[MemberInfo]) -> None:
        self._keys.clear()
        known = self.former_members | self._members
        self._members = {member.name: member for member in members}
        self.former_members = {name: known[name] for name in known if name not in self._members}
        self.has_revocations = any(key.is_revoked for member in self for key in member.keys)
        for listener in self._listeners:
            listener()

    def add_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` after every change of the member list."""
        self._listeners.append(listener)

"""Members, nodes and the roster."""

from collections.abc import Callable, Iterable, Iterator
from typing import Literal

from msgspec import Struct

from consentry.model.errors import NotFoundError, PermissionDeniedError

Role = Literal["analyst", "officer", "auditor", "admin", "loader"]
LOADING_ROLES: tuple[Role, ...] = ("admin", "loader")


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


class MemberInfo(Struct, frozen=True):
    """The public description of a member: the content of its member file."""

    name: str
    ca_certificate: str  # PEM
    verify_key: bytes  # Ed25519 public key for contracts, approvals, permits and receipts
    nodes: tuple[NodeAddress, ...]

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


class Roster:
    """The members that this node currently recognizes."""

    def __init__(self, members: Iterable[MemberInfo]) -> None:
        self._members = {member.name: member for member in members}
        self._listeners: list[Callable[[], None]] = []
        self.version = 0
        # The last entry of each removed member, which is still asked to stop its attempts
        self.former_members: dict[str, MemberInfo] = {}

    def __contains__(self, name: object) -> bool:
        return name in self._members

    def __iter__(self) -> Iterator[MemberInfo]:
        return iter(self._members.values())

    def get_member(self, name: str) -> MemberInfo:
        try:
            return self._members[name]
        except KeyError:
            raise NotFoundError(f"member {name!r} is not in the roster") from None

    def replace_members(self, members: Iterable[MemberInfo]) -> None:
        known = self.former_members | self._members
        self._members = {member.name: member for member in members}
        self.former_members = {name: known[name] for name in known if name not in self._members}
        for listener in self._listeners:
            listener()

    def add_listener(self, listener: Callable[[], None]) -> None:
        """Call `listener` after every change of the member list."""
        self._listeners.append(listener)

"""What a permit or a stored object depends on, so that one routine can invalidate it."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from consentry.wire.consent import ScopeKind

DependencyKind = Literal[ScopeKind, "snapshot", "member", "node", "policy", "part"]


class Dependency(Struct, frozen=True, order=True, array_like=True):
    """A revocation scope such as a contract, a snapshot, a member of the roster, or a node.

    Its name has a meaning only at the member that can invalidate it. Only retained inputs depend
    on the generation of a `policy`, and on a `part`, whose name is `<table>/<part id>`.
    """

    kind: DependencyKind
    name: str
    generation: int = 0


class InvalidatedSet:
    """Dependencies that have ended, together with all their earlier generations.

    Those count because their own revocation may still be unacknowledged.
    """

    def __init__(self, dependencies: Iterable[Dependency]) -> None:
        self._generations = {
            (item.kind, item.name): item.generation for item in sorted(dependencies)
        }
        self.kinds = {kind for kind, _ in self._generations}

    def list_names(self) -> list[str]:
        return [name for _, name in self._generations]

    def contains_any(self, dependencies: Iterable[Dependency]) -> bool:
        return any(
            item.generation <= self._generations.get((item.kind, item.name), -1)
            for item in dependencies
        )

"""Protocol versions, which cover messages, signed documents and stored formats.

docs/upgrades.md has the rules for changing a format.
"""

from msgspec import Struct

from consentry.model.errors import UnavailableError

# Ledger keys, each followed by a version. Their values are empty.
ACTIVE_VERSION_PREFIX = "active_version/"  # The member's nodes may write its formats
VERSION_FLOOR_PREFIX = "version_floor/"  # A release that lacks it must not start


class VersionRange(Struct, frozen=True, array_like=True):
    lowest: int
    highest: int

    def __contains__(self, version: int) -> bool:
        return self.lowest <= version <= self.highest

    def __str__(self) -> str:
        if self.lowest == self.highest:
            return str(self.highest)
        return f"{self.lowest} to {self.highest}"


SUPPORTED_VERSIONS = VersionRange(6, 7)


def negotiate_version(peer_versions: VersionRange) -> int:
    """Return the highest version that both nodes support, or raise `UnavailableError`."""
    version = min(peer_versions.highest, SUPPORTED_VERSIONS.highest)
    if version not in peer_versions or version not in SUPPORTED_VERSIONS:
        raise UnavailableError(
            f"no common protocol version: the peer supports {peer_versions}, "
            f"and this node supports {SUPPORTED_VERSIONS}"
        )
    return version

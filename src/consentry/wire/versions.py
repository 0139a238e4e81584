"""Protocol versions, which cover messages, signed documents and stored formats.

docs/versions.md has the rules for changing a format.
"""

from msgspec import Struct

from consentry.model.errors import UnavailableError

BASE_VERSION = 6  # The first version that interoperates with its successor


class VersionRange(Struct, frozen=True, array_like=True):
    lowest: int
    highest: int

    def __contains__(self, version: int) -> bool:
        return self.lowest <= version <= self.highest

    def __str__(self) -> str:
        if self.lowest == self.highest:
            return str(self.highest)
        return f"{self.lowest} to {self.highest}"


SUPPORTED_VERSIONS = VersionRange(6, 6)


def negotiate_version(peer_versions: VersionRange) -> int:
    """Return the highest version that both nodes support, or raise `UnavailableError`."""
    version = min(peer_versions.highest, SUPPORTED_VERSIONS.highest)
    if version not in peer_versions or version not in SUPPORTED_VERSIONS:
        raise UnavailableError(
            f"no common protocol version: the peer supports {peer_versions}, "
            f"and this node supports {SUPPORTED_VERSIONS}"
        )
    return version

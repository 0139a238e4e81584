"""The operator's directory for one member: its authority, its public file and its new nodes."""

from collections.abc import Sequence
from pathlib import Path

from consentry.model.errors import NotFoundError
from consentry.model.files import read_versioned_file, sync_tree, write_file, write_versioned_file
from consentry.model.membership import write_member_file
from consentry.node.config import CERTIFICATE_FILE_NAME
from consentry.node.provisioning import (
    Endpoint,
    MemberIdentity,
    create_empty_directory,
    create_member,
    write_node_certificate,
    write_node_directory,
)


class MemberDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.member_file_path = path / "member.json"
        self.admin_profile_path = path / "admin.toml"
        self._identity_path = path / "identity.json"

    def get_node_directory(self, index: int) -> Path:
        return self.path / f"node_{index}"

    def initialize(self, name: str, endpoints: Sequence[Endpoint]) -> MemberIdentity:
        identity = create_member(name, endpoints)
        create_empty_directory(self.path)
        for index in range(len(endpoints)):
            write_node_directory(self.get_node_directory(index), identity, index, [identity.info])
        write_file(self.path / "ca.pem", identity.authority.certificate_pem.encode(), mode=0o644)
        self.store_identity(identity)
        sync_tree(self.path)
        return identity

    def load_identity(self) -> MemberIdentity:
        if not self._identity_path.exists():
            raise NotFoundError(
                f"{self.path} is not a member directory: it has no {self._identity_path.name}"
            )
        return read_versioned_file(self._identity_path, MemberIdentity)

    def renew_certificates(self) -> list[Path]:
        """Issue a new key and certificate for each node, and return their files, by index."""
        identity = self.load_identity()
        paths = []
        for index in range(len(identity.endpoints)):
            path = self.path / "renewed" / f"node_{index}" / CERTIFICATE_FILE_NAME
            path.parent.mkdir(parents=True, exist_ok=True)
            write_node_certificate(path, identity, index)
            paths.append(path)
        sync_tree(self.path / "renewed")
        return paths

    def replace_node(
        self, index: int, output_directory: Path, endpoint: Endpoint | None
    ) -> MemberIdentity:
        """Create an empty node with the identity `index`, at `endpoint` if it has moved."""
        identity = self.load_identity()
        if endpoint is not None:
            identity = identity.move_node(index, endpoint)
        roster = [identity.info]
        write_node_directory(output_directory, identity, index, roster, is_first_start=False)
        sync_tree(output_directory)
        self.store_identity(identity)
        return identity

    def store_identity(self, identity: MemberIdentity) -> None:
        write_versioned_file(self._identity_path, identity)
        write_member_file(self.member_file_path, identity.info)

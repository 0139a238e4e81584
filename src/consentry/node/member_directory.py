"""The operator's directory for one member: its authority, its public file and its new nodes."""

import fcntl
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from msgspec.structs import replace

from consentry.model.errors import ConflictError, NotFoundError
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

    @contextmanager
    def lock_identity(self) -> Iterator[MemberIdentity]:
        """Yield the identity, which no other process changes until the context ends."""
        self.load_identity()  # Refuses a directory that is not a member's
        with open(
            os.open(self.path / "identity.lock", os.O_WRONLY | os.O_CREAT, 0o600), "w"
        ) as file:
            try:
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except (BlockingIOError, PermissionError):
                raise ConflictError(
                    f"another `consentry member` command uses {self.path}; wait until it has ended"
                ) from None
            yield self.load_identity()

    def load_identity(self) -> MemberIdentity:
        if not self._identity_path.exists():
            raise NotFoundError(
                f"{self.path} is not a member directory: it has no {self._identity_path.name}"
            )
        return read_versioned_file(self._identity_path, MemberIdentity)

    def renew_certificates(self) -> list[Path]:
        """Issue a new key and certificate for each node, and return their files, by index."""
        with self.lock_identity() as identity:
            if identity.unissued_indexes:  # A certificate suffices for a connection.
                self.store_identity(replace(identity, unissued_indexes=()))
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
        with self.lock_identity() as identity:
            identity = identity.record_replacement(index)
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

"""Creates a member's keys and the directories of its nodes."""

import secrets
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

from msgspec import Struct, structs
from nacl.signing import SigningKey

from consentry.ledger.storage.database import initialize_database
from consentry.model.errors import ConflictError, InvalidRequestError
from consentry.model.files import write_file
from consentry.model.identity import MemberInfo, NodeAddress, NodeId
from consentry.node import config
from consentry.node.certificates import KeyPair, create_authority, issue_node_certificate
from consentry.node.config import ListenAddresses, MemberSecrets
from consentry.node.roster_store import check_member, write_bootstrap_roster
from consentry.transport.addresses import join_address


class Endpoint(Struct, frozen=True):
    """Where one node is reached. It binds `listen_host`, or `host` if that is None."""

    host: str
    peer_port: int
    data_port: int
    api_port: int
    listen_host: str | None = None

    @property
    def peer_address(self) -> str:
        return join_address(self.host, self.peer_port)

    @property
    def data_address(self) -> str:
        return join_address(self.host, self.data_port)

    @property
    def api_url(self) -> str:
        return f"https://{join_address(self.host, self.api_port)}"

    @property
    def ports(self) -> tuple[int, int, int]:
        return self.peer_port, self.data_port, self.api_port


class MemberIdentity(Struct, frozen=True):
    """Everything needed to provision a member's nodes. No node holds the authority's key."""

    name: str
    endpoints: tuple[Endpoint, ...]
    authority: KeyPair
    secrets: MemberSecrets

    def __post_init__(self) -> None:
        check_member(self.info)
        addresses = Counter(
            join_address(endpoint.host, port)
            for endpoint in self.endpoints
            for port in endpoint.ports
        )
        address, count = addresses.most_common(1)[0]
        if count > 1:
            raise InvalidRequestError(
                f"{address} is used {count} times; each node needs three ports of its own"
            )

    @property
    def info(self) -> MemberInfo:
        return MemberInfo(
            self.name,
            self.authority.certificate_pem,
            bytes(SigningKey(self.secrets.signing_key).verify_key),
            tuple(NodeAddress(node.peer_address, node.data_address) for node in self.endpoints),
        )

    @property
    def api_urls(self) -> list[str]:
        return [endpoint.api_url for endpoint in self.endpoints]

    def check_index(self, index: int) -> None:
        if not 0 <= index < len(self.endpoints):
            raise InvalidRequestError(
                f"{self.name} has no node {index}; its indexes are 0 to {len(self.endpoints) - 1}"
            )

    def move_node(self, index: int, endpoint: Endpoint) -> "MemberIdentity":
        self.check_index(index)
        endpoints = (*self.endpoints[:index], endpoint, *self.endpoints[index + 1 :])
        return structs.replace(self, endpoints=endpoints)


def create_member(name: str, endpoints: Sequence[Endpoint]) -> MemberIdentity:
    member_secrets = MemberSecrets(secrets.token_bytes(32), secrets.token_bytes(32))
    return MemberIdentity(name, tuple(endpoints), create_authority(name), member_secrets)


def create_empty_directory(directory: Path) -> None:
    """Create `directory` for its owner only. It may exist if it is empty."""
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise ConflictError(f"{directory} is not empty; choose a new directory")
    directory.chmod(0o700)


def write_node_directory(
    directory: Path,
    identity: MemberIdentity,
    index: int,
    roster: Sequence[MemberInfo],
    *,
    is_first_start: bool = True,
) -> None:
    """Create the directory of node `index`. `roster` applies until the ledger records a change.

    `is_first_start` declares that the member is new. Without it the node replaces a lost one, and
    votes only after it has copied the ledger from its peers.
    """
    identity.check_index(index)
    create_empty_directory(directory)
    endpoint = identity.endpoints[index]
    listen_host = endpoint.listen_host or endpoint.host
    listen = ListenAddresses(*(join_address(listen_host, port) for port in endpoint.ports))
    write_node_certificate(directory / config.CERTIFICATE_FILE_NAME, identity, index)
    config.write_secrets(directory, identity.secrets)
    write_bootstrap_roster(directory, roster)
    if is_first_start:
        initialize_database(directory / config.LEDGER_FILE_NAME, len(identity.endpoints))
    text = config.format_config(NodeId(identity.name, index), identity.api_urls, listen)
    write_file(directory / config.CONFIG_FILE_NAME, text.encode())


def write_node_certificate(path: Path, identity: MemberIdentity, index: int) -> None:
    """Write a new key and certificate for node `index`."""
    key_pair = issue_node_certificate(identity.authority, index, [identity.endpoints[index].host])
    write_file(path, (key_pair.certificate_pem + key_pair.key_pem).encode())

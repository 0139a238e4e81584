"""Creates a member's keys and the directories of its nodes."""

import secrets
import time
from collections import Counter
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path

from msgspec import Struct, structs
from nacl.signing import SigningKey

from consentry.ledger.storage.database import initialize_database
from consentry.model.errors import ConflictError, InvalidRequestError
from consentry.model.files import write_file
from consentry.model.identity import MemberInfo, NodeAddress, NodeId, NodeKey
from consentry.model.membership import (
    KEY_COUNT_MAX,
    SealedCredentials,
    encode_for_signature,
    is_successor,
    merge_keys,
    verify_member_document,
)
from consentry.node import config
from consentry.node.certificates import (
    KeyPair,
    create_authority,
    issue_node_certificate,
    sign_with_authority,
)
from consentry.node.config import ListenAddresses, MemberSecrets
from consentry.node.credentials import NodeCredentials, seal_credentials
from consentry.node.roster_store import check_member, write_bootstrap_roster
from consentry.transport.addresses import join_address, split_address

_SEALED_KEY_COUNT = 4  # Each ciphertext contains the document, which has up to 32 KiB
_WILDCARD_HOSTS = ("0.0.0.0", "::")
_SKIPPED_VERSION_MAX = 9 * 10**7  # Versions end at 10**8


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
    secrets: MemberSecrets  # The public key of its `signing_key` is the member's id
    version: int = 0  # This and the next two fields are those of the member's document
    keys: tuple[NodeKey, ...] = ()
    signature: bytes = b""
    signing_keys: tuple[bytes, ...] = ()  # Of each node's latest key; empty if they share one
    revoked_indexes: tuple[int, ...] = ()  # Until their revocation is acknowledged
    unissued_indexes: tuple[int, ...] = ()  # Revoked, and no node has received their latest key

    def __repr__(self) -> str:
        return f"MemberIdentity(name={self.name!r})"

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
            self.version,
            self.keys,
            self.signature,
        )

    @property
    def is_rotating(self) -> bool:
        """Whether some node has both an old and a new active key."""
        return sum(key.end_version is None for key in self.keys) > len(self.endpoints)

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
        return self._sign_version(self._next_version, endpoints=endpoints)

    def check_revocable(self, indexes: Collection[int]) -> None:
        for index in indexes:
            self.check_index(index)
        if 2 * len(indexes) > len(self.endpoints):
            raise InvalidRequestError(
                f"only a minority of the {len(self.endpoints)} node(s) can be revoked. Replace or "
                "restore the nodes, and end their keys with `consentry member rotate-keys`"
            )

    def record_replacement(self, index: int) -> "MemberIdentity":
        """Note that a new node gets the latest key of `index`, which a revocation must then end."""
        unissued_indexes = tuple(item for item in self.unissued_indexes if item != index)
        if index not in self.revoked_indexes:
            return structs.replace(self, unissued_indexes=unissued_indexes)
        return self._sign_version(  # The version also outdates every backup of this identity.
            self._next_version,
            revoked_indexes=tuple(item for item in self.revoked_indexes if item != index),
            unissued_indexes=unissued_indexes,
        )

    def drop_recorded_revocations(self, document: MemberInfo) -> "MemberIdentity":
        """Forget each pending revocation that the later `document` has, as in a restored backup.

        Its node may have been replaced since.
        """
        recorded_keys = {key.verify_key for key in document.keys if key.is_revoked}
        unrecorded_keys = (
            k for k in self.keys if k.is_revoked and k.verify_key not in recorded_keys
        )
        pending = tuple(sorted({key.index for key in unrecorded_keys} & {*self.revoked_indexes}))
        if document.version <= self.version or pending == self.revoked_indexes:
            return self
        return structs.replace(self, revoked_indexes=pending)

    def skip_lost_versions(self) -> "MemberIdentity":
        """Return a base for `add_keys` whose version exceeds any that a restore has lost.

        Peers refuse a certificate below the versions that they know, and a key's id is its version.
        """
        minute_count = min(int(time.time() // 60), _SKIPPED_VERSION_MAX)
        return structs.replace(self, version=max(self.version, minute_count))

    def add_keys(self, revoked_indexes: Collection[int] = ()) -> "MemberIdentity":
        """Give every node another key, and revoke the active ones of `revoked_indexes`."""
        version = self._next_version
        old_keys = [
            structs.replace(key, end_version=version, is_revoked=True)
            if key.index in revoked_indexes and key.end_version is None
            else key
            for key in self.info.list_keys()
        ]
        return self._append_keys(old_keys, self.endpoints, revoked_indexes)

    def _append_keys(
        self,
        old_keys: Sequence[NodeKey],
        endpoints: tuple[Endpoint, ...],
        revoked_indexes: Collection[int],
    ) -> "MemberIdentity":
        signing_keys, new_keys = _create_node_keys(len(endpoints), self._next_version)
        # Only a revocation proceeds without the nodes that still await their replacement.
        unissued_indexes = {*revoked_indexes, *self.unissued_indexes} if revoked_indexes else ()
        return self._sign_version(
            self._next_version,
            endpoints=endpoints,
            keys=(*old_keys, *new_keys)[-KEY_COUNT_MAX:],
            signing_keys=signing_keys,
            secrets=structs.replace(self.secrets, data_key=secrets.token_bytes(32)),
            revoked_indexes=tuple(sorted(revoked_indexes)),
            unissued_indexes=tuple(sorted(unissued_indexes)),
        )

    def retire_keys(self) -> "MemberIdentity":
        """End every key but the latest of each node."""
        version, latest_version = self._next_version, self.keys[-1].first_version
        keys = tuple(
            structs.replace(key, end_version=version)
            if key.end_version is None and key.first_version < latest_version
            else key
            for key in self.keys
        )
        return self._sign_version(version, keys=keys)

    def resize(self, endpoints: Sequence[Endpoint]) -> "MemberIdentity":
        """Retire all keys, and give each of `endpoints` a new one."""
        version = self._next_version
        old_keys = [
            structs.replace(key, end_version=key.end_version or version)
            for key in self.info.list_keys()
        ]
        return self._append_keys(old_keys, tuple(endpoints), ())

    def follow_documents(self, documents: Iterable[MemberInfo]) -> "MemberIdentity":
        """Return `self`, or if it does not succeed all `documents`, a base for `add_keys`."""
        info = self.info
        unknown = [item for item in documents if not is_successor(info, item)]
        if not unknown:
            return self
        return self._merge_documents(unknown, self.endpoints)

    def follow_addresses(
        self, document: MemberInfo, kept_indexes: Collection[int]
    ) -> "MemberIdentity":
        """Return a base for `add_keys` with the nodes of `document`, except for `kept_indexes`."""
        endpoints = tuple(
            self.endpoints[index] if index in kept_indexes else self._derive_endpoint(address)
            for index, address in enumerate(document.nodes)
        )
        identity = self._merge_documents([document], endpoints)
        if len(endpoints) == len(self.endpoints):
            return identity
        return structs.replace(identity, revoked_indexes=(), unissued_indexes=())

    def _derive_endpoint(self, address: NodeAddress) -> Endpoint:
        """A document has no API port, which follows the data port, and no `listen_host`."""
        for endpoint, known_address in zip(self.endpoints, self.info.nodes, strict=True):
            if known_address == address:
                return endpoint
        host, peer_port = split_address(address.peer_address)
        _, data_port = split_address(address.data_address)
        listen_host = self.endpoints[0].listen_host
        listen_host = listen_host if listen_host in _WILDCARD_HOSTS else None
        return Endpoint(host, peer_port, data_port, data_port + 1, listen_host)

    def _merge_documents(
        self, unknown: Sequence[MemberInfo], endpoints: tuple[Endpoint, ...]
    ) -> "MemberIdentity":
        info = self.info
        for document in unknown:
            verify_member_document(document, info)
        version = max(item.version for item in (info, *unknown))
        keys = tuple(  # A lost resize has had other nodes.
            structs.replace(key, end_version=key.end_version or version + 1)
            if key.index >= len(endpoints)
            else key
            for key in merge_keys([info, *unknown])
        )
        return structs.replace(
            self, endpoints=endpoints, version=version, keys=keys[-KEY_COUNT_MAX:]
        )

    def get_node_secrets(self, index: int) -> MemberSecrets:
        if not self.signing_keys:
            return self.secrets
        return structs.replace(self.secrets, signing_key=self.signing_keys[index])

    def issue_certificate(self, index: int) -> str:
        """Return a new certificate of the node `index`, followed by its private key."""
        host, key = self.endpoints[index].host, self.info.get_latest_key(index)
        pair = issue_node_certificate(self.authority, index, [host], key_version=key.first_version)
        return pair.certificate_pem + pair.key_pem

    def seal_node_credentials(self, index: int) -> SealedCredentials:
        """Return the first batch, which a node can open unless it is from an old backup."""
        return next(self.iter_sealed_credentials(index))

    def iter_sealed_credentials(self, index: int) -> Iterator[SealedCredentials]:
        """Encrypt for the node's unrevoked keys, latest first, in batches that fit a request."""
        credentials = NodeCredentials(
            self.info,
            self.issue_certificate(index),
            self.signing_keys[index],
            self.secrets.data_key,
        )
        keys = [key.verify_key for key in self.keys if key.index == index and not key.is_revoked]
        for end in range(len(keys), 0, -_SEALED_KEY_COUNT):
            yield seal_credentials(credentials, keys[max(end - _SEALED_KEY_COUNT, 0) : end])

    @property
    def _next_version(self) -> int:
        return max(self.version, 1) + 1  # Nodes do not announce version 1.

    def _sign_version(self, version: int, **changes: object) -> "MemberIdentity":
        identity = structs.replace(self, version=version, **changes)
        signature = sign_with_authority(self.authority, encode_for_signature(identity.info))
        return structs.replace(identity, signature=signature)


def _create_node_keys(count: int, version: int) -> tuple[tuple[bytes, ...], tuple[NodeKey, ...]]:
    keys = [SigningKey.generate() for _ in range(count)]
    return tuple(map(bytes, keys)), tuple(
        NodeKey(index, bytes(key.verify_key), version, time.time())
        for index, key in enumerate(keys)
    )


def create_member(name: str, endpoints: Sequence[Endpoint]) -> MemberIdentity:
    member_secrets = MemberSecrets(*(secrets.token_bytes(32) for _ in range(3)))
    identity = MemberIdentity(name, tuple(endpoints), create_authority(name), member_secrets)
    signing_keys, keys = _create_node_keys(len(endpoints), 1)
    return identity._sign_version(1, keys=keys, signing_keys=signing_keys)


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
    config.write_secrets(directory, identity.get_node_secrets(index))
    write_bootstrap_roster(directory, roster)
    if is_first_start:
        initialize_database(directory / config.LEDGER_FILE_NAME, len(identity.endpoints))
    text = config.format_config(NodeId(identity.name, index), identity.api_urls, listen)
    write_file(directory / config.CONFIG_FILE_NAME, text.encode())


def write_node_certificate(path: Path, identity: MemberIdentity, index: int) -> None:
    """Write a new key and certificate for node `index`."""
    write_file(path, identity.issue_certificate(index).encode())

"""The files in a node's directory, and its configuration."""

import hashlib
import json
import os
import tomllib
from collections.abc import Mapping
from ipaddress import ip_address, ip_network
from pathlib import Path

import msgspec
import psutil
from msgspec import Struct, field

from consentry.contracts.validation import check_range
from consentry.escrow.admission import RETAINED_BYTES
from consentry.model.conversion import convert_document
from consentry.model.errors import InvalidRequestError, NotFoundError
from consentry.model.files import check_format_version, read_versioned_file, write_versioned_file
from consentry.model.identity import NodeId
from consentry.model.thresholds import Thresholds
from consentry.node.authentication_config import OidcConfig
from consentry.transport.addresses import split_address
from consentry.workers.config import (
    JOB_DISK_BYTES,
    JOB_TIMEOUT_SECONDS,
    RESULT_BYTES,
    SCAN_CACHE_BYTES,
)

CONFIG_FILE_NAME = "node.toml"
CERTIFICATE_FILE_NAME = "node.pem"  # Certificate and key, so that a renewal is one atomic rename
SECRETS_FILE_NAME = "secrets.json"
ROSTER_FILE_NAME = "roster.json"
LEDGER_FILE_NAME = "ledger.db"
LOCK_FILE_NAME = "node.lock"
BLOB_DIRECTORY_NAME = "blobs"
ENGINE_DIRECTORY_NAME = "engine"
ABANDONED_DIRECTORY_NAME = "abandoned"

_FORMAT_VERSION = 1


def _get_core_count() -> int:
    return len(os.sched_getaffinity(0))


class NodeLimits(Struct, frozen=True, kw_only=True):
    """Limits on escrow jobs. The defaults assume that the node has the machine to itself."""

    # Workers may use 5/4 of it and downloads 1/8, which leaves a sixth of the machine's memory.
    memory_bytes: int = field(default_factory=lambda: psutil.virtual_memory().total * 3 // 5)
    thread_count: int = field(default_factory=_get_core_count)  # Per job
    job_count: int = field(default_factory=lambda: max(_get_core_count(), 2))
    intermediate_bytes: int = 20 * 1024**3
    retained_bytes: int = RETAINED_BYTES  # Of the outputs that owners allow this node to keep
    partition_bytes: int = 512 * 1024**2  # Arrow size of the inputs above which a run has stages
    scan_cache_bytes: int = SCAN_CACHE_BYTES  # Of the encoded rows that it keeps as an owner
    job_disk_bytes: int = JOB_DISK_BYTES
    result_bytes: int = RESULT_BYTES
    job_timeout_seconds: int = JOB_TIMEOUT_SECONDS

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            check_range(f"limits.{name}", value)


class ListenAddresses(Struct, frozen=True):
    """Where the node binds. The addresses that peers connect to are in the roster."""

    peer_address: str
    data_address: str
    api_address: str

    def __post_init__(self) -> None:
        for address in msgspec.structs.astuple(self):
            split_address(address)


class MemberSecrets(Struct, frozen=True):
    """The keys of a node. All nodes of a member share `storage_key` and `data_key`."""

    signing_key: bytes
    storage_key: bytes
    data_key: bytes = b""  # Empty while all nodes share `signing_key`, which then serves for it

    def __repr__(self) -> str:
        return "MemberSecrets(...)"


class _SecretsFile(MemberSecrets, frozen=True):
    checksum: str | None = None  # Absent before release 0.5.0


class NodeConfig(Struct, frozen=True, kw_only=True):
    directory: Path
    member: str
    index: int
    api_urls: tuple[str, ...]  # Of every node of the member, by index
    listen: ListenAddresses
    thresholds: Thresholds = field(default_factory=Thresholds)
    limits: NodeLimits = field(default_factory=NodeLimits)
    oidc: OidcConfig | None = None
    trusted_proxies: tuple[str, ...] = ()  # IP addresses or networks

    def __post_init__(self) -> None:
        for entry in self.trusted_proxies:
            try:
                ip_network(entry)
            except ValueError as error:
                raise InvalidRequestError(
                    "trusted_proxies must list IP addresses or networks, such as "
                    f'"10.0.0.5" or "10.0.0.0/28": {error}'
                ) from None

    def is_trusted_proxy(self, address: str) -> bool:
        return any(ip_address(address) in ip_network(entry) for entry in self.trusted_proxies)

    @property
    def node(self) -> NodeId:
        return NodeId(self.member, self.index)

    @property
    def certificate_path(self) -> Path:
        return self.directory / CERTIFICATE_FILE_NAME

    @property
    def key_path(self) -> Path:
        return self.certificate_path


def load_config(directory: Path) -> NodeConfig:
    path = directory / CONFIG_FILE_NAME
    try:
        document = tomllib.loads(path.read_text(encoding="utf-8"))
        check_format_version(document.pop("format_version", None), _FORMAT_VERSION)
        config = convert_document({**document, "directory": directory.resolve()}, NodeConfig)
    except (FileNotFoundError, NotADirectoryError):
        raise NotFoundError(
            f"{directory} is not a node directory: it has no {CONFIG_FILE_NAME}. "
            "`consentry member init` creates node directories."
        ) from None
    except (ValueError, InvalidRequestError) as error:
        raise InvalidRequestError(f"invalid {path}: {error}") from None
    if not 0 <= config.index < len(config.api_urls):
        raise InvalidRequestError(f"invalid {path}: index={config.index} is not in api_urls")
    return config


def format_config(node: NodeId, api_urls: list[str], listen: ListenAddresses) -> str:
    """Return the text of a configuration file. It leaves the limits at their defaults."""
    identity = {"member": node.member, "index": node.index, "api_urls": api_urls}
    sections = [
        _format_fields({"format_version": _FORMAT_VERSION, **identity}),
        "[listen]\n" + _format_fields(msgspec.structs.asdict(listen)),
    ]
    return "\n".join(sections)


def _format_fields(fields: Mapping[str, object]) -> str:
    # JSON integers, ASCII strings and arrays of them are also valid TOML.
    return "".join(f"{name} = {json.dumps(value)}\n" for name, value in fields.items())


def load_secrets(directory: Path) -> MemberSecrets:
    path = directory / SECRETS_FILE_NAME
    content = read_versioned_file(path, _SecretsFile)
    if content.checksum not in (None, _compute_secrets_checksum(content)):
        raise InvalidRequestError(
            f"invalid {path}: the keys do not match their checksum; "
            "copy the file from a backup, or from the output of `consentry member replace-node`"
        )
    return MemberSecrets(content.signing_key, content.storage_key, content.data_key)


def add_secrets_checksum(directory: Path) -> None:
    """A file from before release 0.5.0 has none, so a backup could not detect its corruption."""
    if read_versioned_file(directory / SECRETS_FILE_NAME, _SecretsFile).checksum is None:
        write_secrets(directory, load_secrets(directory))


def write_secrets(directory: Path, keys: MemberSecrets) -> None:
    content = _SecretsFile(**msgspec.structs.asdict(keys), checksum=_compute_secrets_checksum(keys))
    write_versioned_file(directory / SECRETS_FILE_NAME, content)


def _compute_secrets_checksum(keys: MemberSecrets) -> str:
    return hashlib.sha256(keys.signing_key + keys.storage_key + keys.data_key).hexdigest()[:16]

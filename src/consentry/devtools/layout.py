"""The files in the directory of a local alliance."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import msgspec

from consentry.devtools.processes import get_start_ticks
from consentry.model.errors import InvalidRequestError, NotFoundError

CLUSTER_FORMAT_VERSION = 1
CLUSTER_FILE_NAME = "cluster.json"
LOCAL_HOST = "127.0.0.1"


class NodeEntry(msgspec.Struct, kw_only=True):
    member: str
    index: int
    pid: int | None = None  # The latest process of the node on this machine
    api_url: str
    peer_address: str
    data_directory: str
    data_address: str
    host: str
    ports: list[int]
    start_ticks: int | None = None  # Tells `pid` from a later process with the same id

    def __str__(self) -> str:
        return f"{self.member}/{self.index}"

    @property
    def is_running(self) -> bool:
        return self.pid is not None and get_start_ticks(self.pid) == self.start_ticks


class Setup(msgspec.Struct, kw_only=True):
    """What each bank is given when its nodes first serve."""

    policy: dict[str, Any] | str
    data_directory: str | None  # None for synthetic data
    synthetic_row_count: int
    seed: int


class ClusterFile(msgspec.Struct, kw_only=True):
    format_version: int = CLUSTER_FORMAT_VERSION
    nodes: list[NodeEntry]
    setup: Setup
    node_limits: dict[str, int] | None = None  # Given fields of `NodeLimits`; hosts choose the rest
    initialized_members: list[str] = []  # Those that this machine has given `setup`


def get_node_directory(directory: Path, member: str, index: int) -> Path:
    return directory / "nodes" / member / str(index)


def get_identity_path(directory: Path, member: str) -> Path:
    return directory / "identities" / f"{member}.json"


def get_member_path(directory: Path, member: str) -> Path:
    return directory / "members" / f"{member}.json"


def get_profile_path(directory: Path, member: str, user: str) -> Path:
    return directory / "profiles" / member / f"{user}.toml"


def get_ca_path(directory: Path, member: str) -> Path:
    return directory / "profiles" / member / "ca.pem"


def read_cluster_file(directory: Path) -> ClusterFile:
    path = directory / CLUSTER_FILE_NAME
    try:
        cluster = msgspec.json.decode(path.read_bytes(), type=ClusterFile)
    except FileNotFoundError:
        raise NotFoundError(
            f"{path} does not exist; create an alliance with `consentry cluster up`"
        ) from None
    except msgspec.DecodeError as error:
        raise InvalidRequestError(f"invalid cluster file {path}: {error}") from None
    if cluster.format_version != CLUSTER_FORMAT_VERSION:
        raise InvalidRequestError(
            f"{path} has format_version={cluster.format_version}; "
            f"this release reads version {CLUSTER_FORMAT_VERSION}"
        )
    for node in cluster.nodes:  # The directory may have been copied from another machine.
        node.data_directory = str(get_node_directory(directory, node.member, node.index))
    return cluster


def write_cluster_file(directory: Path, cluster: ClusterFile) -> None:
    temporary_path = directory / f".{CLUSTER_FILE_NAME}"
    with open(temporary_path, "wb") as file:
        file.write(msgspec.json.format(msgspec.json.encode(cluster)))
        file.flush()
        os.fsync(file.fileno())  # A power loss could otherwise keep the rename without the data.
    temporary_path.replace(directory / CLUSTER_FILE_NAME)


@contextmanager
def update_cluster_file(directory: Path) -> Iterator[ClusterFile]:
    """Yield the cluster file under an exclusive lock, and write it back."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        cluster = read_cluster_file(directory)
        yield cluster
        write_cluster_file(directory, cluster)
    finally:
        os.close(descriptor)
